# Speed and memory after the fixes that followed 0.5.0

The external acceptance suites ran once each with a release build, on an idle virtual AMD EPYC with 32 cores. Every digest, verdict and merge
in them was right, and the suites for path exploration, faults and the speed of `simulate` passed. The other three missed goals of speed or memory.

B is one run of the [reference solver](../docs/performance.md), which took 0.92 s on `transit`. It uses all cores, so serial stages count for
more than on the 8 cores of the published figures. Release 0.5.0 was not run on this machine. Nothing was tuned.

| suite | figure | measured | goal |
|---|---|--:|--:|
| speed | `simulate` against the solver, the lowest of 8 cases | 3.4 times as fast | 2 |
| sessions policy | `simulate`, in B | **0.42** | 0.35 |
| | one verdict; the slowest in bursts | 0.09; **1.14** | 0.1; 1 |
| | GiB | 2.96 | 3 |
| its rollouts | one; a burst; a reranking policy | **0.39**; **5.85**; 2.89 | 0.3; 4; 3 |
| | GiB | 3.50 | 4 |
| BGP policy | `simulate` | 1.44 | 2 |
| | one verdict; the median in bursts; the slowest | **0.46**; **2.32**; **4.27** | 0.15; 1; 3 |
| | GiB | **4.48** | 4 |

## Both releases on 8 cores

To find what the fixes cost, release builds of 0.5.0 and of a commit shortly before 0.6.0 ran the same suites on one such machine, with 8 workers,
under `taskset -c 0-7`. Each ran three times, and they alternated except for the rollouts. A cell has the median, then the lowest and the highest.

| in B | 0.5.0 | before 0.6.0 | ratio of the medians |
|---|---|---|--:|
| sessions: one verdict | 0.032 (0.031 to 0.034) | 0.047 (0.043 to 0.048) | 1.5 |
| the slowest in bursts | 0.80 (0.77 to 0.84) | 0.98 (0.97 to 1.07) | 1.2 |
| `simulate --assertions` | 0.27 (0.24 to 0.30) | 0.34 (0.33 to 0.36) | 1.2 |
| GiB | 2.2 (2.2 to 2.3) | 2.3 (2.2 to 2.3) | 1.0 |
| BGP: one verdict | 0.105 (0.096 to 0.147) | 0.200 (0.186 to 0.201) | 1.9 |
| the median in bursts | 0.92 (0.77 to 1.44) | 1.49 (1.41 to 1.49) | 1.6 |
| the slowest in bursts | 1.79 (1.58 to 2.66) | 2.71 (2.39 to 3.02) | 1.5 |
| `simulate` | 1.23 (1.22 to 1.88) | 1.44 (1.24 to 1.46) | 1.2 |
| GiB | 3.6 (3.6 to 3.6) | 3.6 (3.5 to 3.7) | 1.0 |
| rollouts: one edit | 0.11 (0.10 to 0.16) | 0.19 (0.19 to 0.22) | 1.7 |
| the slowest of a burst | 5.1 (4.3 to 6.0) | 4.7 (4.6 to 5.3) | 0.9 |
| a reranking policy | 2.7 (2.7 to 2.8) | 3.0 (2.8 to 3.4) | 1.1 |
| GiB | 2.9 (2.8 to 2.9) | 3.0 (3.0 to 3.1) | 1.0 |

Every compared digest was right. B varied from 1.3 to 3.7 s between these runs although nothing else ran on the machine, so the ratios are rough, and the
ranges overlap for the BGP policy's bursts and `simulate`. The medians miss two goals that 0.5.0 meets: one BGP verdict (0.15) and the median in its
bursts (1). Which fixes cost the time was not measured.

## A last run on 32 cores

With a later build, the suites for path exploration, faults and the speed of `simulate` passed again. The other three again missed only goals of speed or memory.

| | measured | goal |
|---|---|---|
| sessions policy, in B: `simulate`; one verdict; the slowest in bursts | 0.40; 0.10; 1.31 | 0.35; 0.1; 1 |
| its rollouts: one; a burst; a reranking policy | 0.30; 5.54; 2.67 | 0.3; 4; 3 |
| BGP policy: `simulate`; one verdict; the median in bursts; the slowest | 1.43; 0.38; 1.91; 3.51 | 2; 0.15; 1; 3 |
| GiB: sessions policy; its rollouts; BGP policy | 3.16; 3.41; 4.18 | 3; 4; 4 |
