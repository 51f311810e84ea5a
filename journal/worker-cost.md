# What a burst costs the workers of one machine

## Problem

With the whole target on 16 workers and 32 cores, a burst of 20 verdicts took 190 to 220 core-seconds, and a worker up to 3.4 GiB. One share on one thread needs 3.9 s for
the same edits, so **the limit of that code** was 62 core-seconds.

The guess was duplicated work by the three holders of a share. Repetitions were 5 core-seconds. `perf` showed that half of the jobs' time was page faults.

## Causes

| cause | change |
|---|---|
| `cluster up` gave each worker 16 threads for each job. Each thread allocated and cleared a block of 20 MiB, also for a repair of ten routers. | Jobs get the share of the cores that routing has: 4 threads. |
| The warning about ties allocated two more blocks in each verdict, and the spare buffers were cleared before each use. | Whole blocks are reused as they are. |
| Each comparison visited every destination three times. | It shares the base's packet classes if the route classes are the same. |
| The first block of each run had the audit without prefilters. Most edits restart only one. | A hash of the classes selects the block, still one in 32. |
| Each task of a comparison built an index of all links, and the search for a zone decoded each neighbor's match. | One index for a simulation, and a test of the slot. |
| A refreshed prefix list sorted all prefixes of the share. | Only those in a /16 of a changed entry. |
| Edits withdrew whole subtrees. | [Repair in place](repair-in-place.md). |

Single runs on a machine with 100 to 150 runnable threads. The middle column has the first three changes and the first version of the last. In the last column, workers also hold no
sources, and a share no longer moves to an outdated copy. Catching those up had been a fifth of the burst on an old base.

| core-seconds of the job threads | before | first step | all |
|---|--:|--:|--:|
| 10 single verdicts | 78 | 36 | 21 |
| a burst | 129 | 77 | 60 |
| a burst on an old base | 132 | 58 | 34 |
| the workers' system time in the first burst | 55 | 17 | 10 |
| the largest worker's peak in GiB, after a burst beside a dead worker | 3.0 | 2.2 | 1.8 |

The thread count was not measured alone. These were, in CPU milliseconds for one share on one thread:

| change | edit | before | after |
|---|---|--:|--:|
| shared packet classes | comparing an edit that changes nothing | 7 to 12 | 1 |
| that and reused blocks | comparing a MED that changes no route | 40 | 11 |
| the shared index and the slot test | comparing two prepends; a drain; a region's edit | 155 and 150; 170; 211 | 46 and 62; 134; 163 |
| the sampled block | converging three edits that restart one or two blocks | 78, 114, 351 | 55, 68, 283 |
| the shorter sort | converging three refreshed lists | 5.2, 3.2, 3.8 | 3.1, 4.2, 2.3 |

The last is within the noise of these runs, and was 2.4% of a burst's profile.

## Tried without gain

Returning freed memory after 10 s instead of 1 (`MIMALLOC_PURGE_DELAY`). In three alternating runs on a quiet machine, the slowest of a burst took 4.8 to 5.3 s against 4.7 to 6.5, with the
same medians, and the same system time and peaks.

Fewer or compact copies of the bases were not built. A share's tables are 65 MB, so the two other copies are 7% of a worker's peak.

## What remains

- **The wide edit.** It was 3.3 to 4.1 s of a burst of 4.8 s on the quiet machine, before the last step of the repair in place. Dense blocks ran there at half the speed that they have on a few cores, while small edits ran as
  fast. That points to the memory system: see the bytes of a block in [stepped edges](stepped-edges.md#left).
- **Background work after a first rollout** is 3.4 runs from empty tables: two copies, the recheck of the own share, and an eighth of all three.
- **A dense comparison** is scalar. On a provider's full table, an edit that moves a tenth of all routes takes 3.4 s to converge and 8.4 s to compare, of which 2 s are covering classes of other
  shares. No function has over an eighth. With `multipath`, a wide edit costs 1.7 times the plain one, and a quarter of its comparison finds the routers that branch into several zones.
- **Fixed costs** are about 15% of a small verdict: the copies of the lowered code and of the edges, decoding, the counters of the diff and the warning about ties.

## The whole target on one idle machine

16 workers on 32 cores, in three alternating runs of each build, in multiples of B (7.8 to 9.5 s). "Before" is "Say what inject reports if a worker lacks the events". "After" also has
[the leader's changes](old-base-cost.md) and [workers without sources](first-version.md). Its burst beside a dead worker includes a wide edit that "before" refused as a merge conflict.

| | before | after | goal |
|---|--:|--:|--:|
| `simulate` | 0.79 to 0.95 | 0.73 to 0.79 | 0.55 |
| one verdict, the median | 0.07 to 0.08 | 0.03 | 0.03 |
| the slowest of 20 | 1.06 to 1.27 | 0.46 to 0.56 | 0.4 |
| the same on an old base | 0.71 to 0.97 | 0.33 to 0.37 | 0.4 |
| the same with a dead worker | 0.95 to 1.12 | 0.92 to 1.20 | 0.8 |
| the first rollout | 4.9 to 5.6 | 4.2 to 4.9 | 2.5 |
| one rollout | 0.23 to 0.25 | 0.19 to 0.21 | 0.1 |
| the slowest of 20 rollouts | 1.19 to 1.28 | 0.82 to 0.91 | 2 |
| a link fails | 0.11 to 0.12 | 0.10 to 0.11 | 0.08 |
| a worker is lost | 4.1 to 4.6 | 3.1 to 3.5 | 1.5 |
| it returns | 1.40 to 1.61 | 0.57 to 0.67 | 1.2 |
| the largest worker, in GiB | 3.2 to 3.4 | 1.90 to 1.99 | 2 |
