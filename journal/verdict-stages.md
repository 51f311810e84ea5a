# The stages of a verdict

## Problem

A verdict's wait was known only as a whole. The client sent the whole policy as JSON, and the leader and each worker decoded
and hashed it several times.

## Measurements

`verify --timings`, medians of 20 different edits right after the first rollout, while workers still warm their shards. 8 workers
share 8 cores of a 32-core VM. Each column is one run. The limits are estimates. `production` is 1.1 MB in one file on `carrier`,
and `bgp` is 14 MB in 1,850 files on `transit`.

| ms | production | bgp | limit for bgp | what the limit assumes |
|---|--:|--:|--:|---|
| client: read the files | 2 | 75 | 4 | 1,850 reads on 8 cores, and no parsing of unchanged data files |
| client: send and receive | 11 | 23 | 4 | SHA-256 on 8 cores, three round trips |
| leader: compile, prove | 19 | 48 | 2 | only the changed rule |
| leader: queue, merge, diff, plan | 2 | 8 | 2 | one comparison of pointers for each file |
| worker: queue, transfer, patch | 7 | 8 | 1 | one round trip |
| worker: compile, specialize | 32 | 58 | 2 | only the changed rule and its links |
| worker: converge the change | 40 | 53 | 5 | one visit to each class |
| worker: compare | 6 | 17 | 5 | the same |
| leader: judge, store | 10 | 12 | 4 | two synchronous writes in parallel |
| the whole wait | 139 | 396 | | |

Bursts of 20 took 1.0 and 1.8 s for `production`. For `bgp` they took 5.8 to 8.6 s in six bursts while the shards were being
warmed, and 4.2 and 2.5 s afterwards, when they repeated edits that some caches had seen.

## Options

Changes to the compiler, the engine and the reports arrived in the same builds, so only the rows with numbers were measured alone.

| option | outcome |
|---|---|
| The client refers to content-defined chunks of the newest version. | Kept. The leader stores nothing for a client, so a change of leader needs no handling. |
| Store versions as trees of files, in the log and on workers' disks. | Not built. It needs a migration, and saves nothing in a verdict. A rollout still writes the whole policy on each worker. |
| A blob keeps its decoded value. | Kept. Unchanged files then stay one allocation from the deployed version to the compiler's cache. |
| Workers compile while the leader compiles and proves. | Kept, on an idle cluster only. |
| A fixed time slice of 250 ms. | Replaced. In a burst of 20 similar jobs of 2 s, several ran side by side: each worker peaked at 1.2 GiB, and the median wait was 34 s of 48. The time slice now follows the median job. |
| Divide every verdict of a burst into shards. | Changed. One large edit took 4.7 s on its two workers, against 2.0 s on all. A long shard now gets more threads, or is split. |
| Cache several slices on each worker instead of a shard, and let idle workers take them. | Not built. The 40 ms of a small repair would be paid for each slice. |
| `MIMALLOC_PURGE_DELAY=20` instead of 1000. | Kept. The summed peak of `production` fell from 3,315 to 2,821 MiB, with no more CPU time. One run each. |
| Bound the compiler's cache by bytes alone. | Changed. Every process grew with each verdict, the leader to 341 MiB after 60. Large entries now also expire. Over 40 edits of a 300 KB policy, a process then grew by 4 MiB instead of 72. |
| `SCHED_IDLE` instead of nice 19 for warm-ups, set with `chrt`. | Not adopted. The median for `bgp` fell from 0.42 to 0.29 s in one run each, and bursts did not change. A recheck would get a fifth as much of a busy machine, which was not tested. |
| Write a snapshot's state in place, with redb's `insert_reserve`. | Reverted: redb 3 deprecates it. A follower peaks at 230 MiB for `bgp`, and then holds 60. |
| Fat link-time optimization with one codegen unit. | Not adopted. In three alternating runs, `simulate` took 0.52 to 0.56 B against 0.54 to 0.56 for `production`, and 2.8 to 3.1 against 2.5 to 2.9 for `bgp`. Only the median verdict of `bgp` fell, from 0.23 to 0.17 B. The build took 453 s instead of 103 on 32 cores. |
