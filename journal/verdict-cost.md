# The cost of a verdict in a burst

## Problem

The slowest of 20 verdicts took 4.4 B with the BGP policy and 5.1 B with a third policy, where B is one run of the baseline
solver. The cluster peaked at 4.2 GiB, and 96 machines were slower than 8.

Times for one slice are CPU time of the `benchmark_reports` example on a saturated 8-core EPYC, where repeats differ by up to
40%. It prints a hash of each report, and no change below altered one. Times for a cluster are single runs on 8 cores of a shared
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
