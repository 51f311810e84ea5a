# The cost of a verdict in a burst

## Problem

The slowest of 20 verdicts took 4.4 B with the BGP policy and 5.1 B with a third policy, where B is one run of the baseline
solver. The cluster peaked at 4.2 GiB, and 96 machines were slower than 8.

Times for one slice are CPU time of the `benchmark_reports` example on a saturated 8-core EPYC, where repeats differ by up to
40%. It prints a hash of each report, which was equal wherever two builds are compared with it. Times for a cluster are single runs on 8 cores of a shared
32-core VM, whose speed varied by a third between runs, so only figures in one row are comparable.

## Shards

Each worker cached its slice and half of all destinations, a *shard*, so that in a burst only two workers compiled each edit.

| measured before the compiler became incremental | shards | slices only |
|---|--:|--:|
| BGP: CPU time of the workers during the first 20 verdicts after a rollout | 54 s | 37 s |
| BGP: slowest in two bursts | 5.8, 4.2 s | 6.7, 4.1 s while profiled; 5.0, 3.5 s |
| BGP: summed peak memory | 4,448 MiB | 4,115; 4,032 MiB |
| 2,700 rules: slowest in three bursts | 0.56, 0.87, 1.16 s | 0.94, 1.27, 1.72 s |
| 2,700 rules: summed peak memory | 2,834 MiB | 2,169 MiB |

Shards were deleted, and this is a trade-off. They lose where a run from empty tables is slow, since each version costs four more
of its repairs and they are often not ready. Warm shards win on small edits of a simple policy, and they spread a cost that one
slice has alone over four workers. Without them, the substitute for a failed worker converges its slice from empty tables.

## Costs that grew with the network

These were made in one build. The stage or size in each row concerns only that change.

| change | before | after |
|---|--:|--:|
| Counters and loads are sparse, new loads are differences, and only the first slice sends capacities. Output of a small edit with 2,700 rules; with the BGP policy and its demands | 36; 224 KiB | 1; 116 KiB with capacities |
| The destinations of the base are not matched against all others if both networks share them | 1 ms for 80,000 prefixes, 6 ms for 1,000,000 | 0.1 ms for 80,000 |
| Only links whose statement ids differ are compared, and originations are evaluated only if a class's prefix can pass the guard. Graph, classes and difference of a prefix refresh | 23 ms | 6 ms |
| Classes index their destinations through one shared array, instead of three arrays of 4 to 8 MB for each job at 1,000,000 prefixes | not timed alone | |
| The evaluator's index of rules is built once for a verdict, instead of up to four times | 1 ms each, and 28 ms with 27,000 rules | |

## Repairs that do not pay

A drain of a region changes the weights of most classes. Both attempts assessed its links in every class.

| option | both attempts | then from empty tables |
|---|--:|--:|
| budgets of 1/64 and 1/8 of the links | 880 ms | 1,270 ms |
| 1/16 and all links | 2,090 ms | 320 ms |
| 100 times the budgets | 2,790 ms | 20 ms |
| **An attempt skips a class with more changed links than its budget, and stops when it has cost more than it saved** | 310 ms | 630 ms, with a schedule that is twice as fast |

Wrong guess: that larger budgets would help. A repair that reaches most routers costs more than a run from empty tables. The cost is
counted in extensions over one link. One took 0.37 µs with the third policy and 1.06 µs with BGP, and with both a block from empty
tables took about one for each link direction.

## `survives`

Wrong guess: that one slice stands for all. A quarter of the cores were idle in a burst, because each `survives link` cost the slice
of its prefix 0.3 s for every edit of a link.

Every extension makes a route worse, so a failure cannot change a route that ranks before all those that it hits. The sweep now skips
the failures behind the worst checked router. A block with few classes also holds copies of them, each with another failure. Both
were made in one build, which also had a faster kernel.

| `worker: compare` of the last slice in 20 single verdicts | before | after |
|---|--:|--:|
| BGP, `from` one router; mean | 111 ms | 39 ms |
| third policy, `from` a region; median | 177 ms | 90 ms |

## Comparing wide edits in lanes

The comparison is a quarter of a wide edit. The branch `experiment/comparison-in-lanes` computes outcomes, sums and the histogram
of delays for 32 classes at once, and visits only the routers that may have a finding. Its reports are equal.

| whole slice, ms | zones | lanes |
|---|--:|--:|
| drain of a region | 1,434 | 1,737 |
| reranking with 2,700 rules | 880 | 912 |
| two policies on nested prefixes | 619; 1,057 | 891; 974 |

Not adopted. Zones already skip most routers, while lanes decode, sort and sum every router on both sides, in arrays that exceed the
second-level cache.

## Other options

| option | outcome |
|---|---|
| Keep freed memory for 1,000 ms instead of 20. | Not adopted. With 2,700 rules the workers' system time in a burst fell from 0.8 to 0.3 s, the wait did not change, and the peak rose by 380 MiB. Two route buffers are now kept between runs instead, which was not timed alone. |
| One thread for each job instead of two. | Not adopted. BGP bursts were faster and the others slower, both within the noise. |
| `SCHED_IDLE` for rechecks. | Not adopted: 0.23 s for one BGP verdict, against 0.24 to 0.26. |
| A new verdict throttles the jobs that it overtakes, after 0.1 s instead of 0.25. | Kept, and not timed alone. A lower priority could not be raised again without privileges. |
| Cache the originations of each class. | Not built. They are a third of the repair and comparison of an edit of one link. |
| Explain fewer than 128 samples in each slice. | Not built. They are a quarter of a drain's repair and comparison, but the report would then depend on the number of slices. |

## Results

They include the changes to the compiler, the schedule and the kernel of the same period. B was 1.8 s on `transit` and 2.0 s on
`carrier`. The BGP run in the first column came seven minutes after the other, and was slower than that commit's run above.

| 8 workers on 8 cores | before | after |
|---|---|---|
| BGP: one verdict; summed peak | 0.38 s; 4,398 MiB | 0.23 s; 3,572 MiB |
| BGP: median and slowest in two bursts | 6.0 and 9.4; 5.4 and 6.6 s | 2.1 and 3.9; 2.6 and 2.9 s |
| BGP, flat and with another seed: the same | | 2.2 and 3.2; 2.2 and 2.8 s |
| BGP: slowest with a worker killed; the leader | | 8.6; 5.8 s |
| third policy: one verdict; a comment; summed peak | 0.31 s; not timed; 3,437 MiB | 0.19 s; 0.09 s; 2,666 MiB |
| third policy: median and slowest in two bursts | 6.4 and 7.5; 3.6 and 6.5 s | 2.3 and 5.6; 1.5 and 5.4 s |
| 2,700 rules, three alternating runs: one verdict | 0.13 s | 0.06 s |
| the slowest of each run's three bursts | 1.30, 2.38, 1.58 s | 1.71, 1.69, 1.47 s |
| its summed peak | 2,775 to 2,870 MiB | 2,274 to 2,324 MiB |

| one release earlier, d6e5301 | then | now |
|---|---|---|
| 2,700 rules: `simulate --base` of four edits | 0.85 to 1.00 s, 262 MiB | 0.63 to 0.73 s, 281 MiB |
| 2,700 rules: a reranking verdict | 1.39 to 1.45 s | 0.77 to 0.80 s |
| `delay-first.mr`; `avoid-region.mr` on `carrier` with 1,609 covering prefixes | 1.1; 1.4 to 1.8 s | 0.70 to 0.76; 0.87 s |

## What remains

- **The median in a BGP burst** is 1.3 B. Twenty clients take 4 core-seconds to read their files. Each worker takes 30 to 40 ms to
  compile and specialize an edit. Behind four long jobs the time slice has doubled four times, so small verdicts wait again. A
  slower growth was not tried, because each running job takes memory.
- **More machines.** On 96 one-core machines with `transit` and 2,700 rules, one verdict took 0.18 s and a reranking one 0.66 s. The
  slowest of 20 took 2.8 and 2.4 s, and of 20 reranking edits 11.6 s. A worker needs 22 ms for an ordinary edit, so the one-core leader
  is the limit: a verdict queues there for 0.6 to 1 s. In a profile with 96 workers on one machine, a third of the leader's time was
  its state machine, which visits every worker for each batch of messages. A reranking slice spends 0.13 of its 0.55 s specializing.
- **Many workers on few cores** are slow without shards, since each compiles every edit: 19 s for a burst with 96 workers on 8 busy cores.
