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
