# The path of a verdict on a cluster

## Problem

With incremental repair, a one-rule edit of the 2,700-rule policy on `carrier` still cost the 8 workers 1.0 to 1.3 CPU
seconds, even if it changed 4 routes. The profile was flat: every worker decoded two copies of a 1.1 MB policy, compiled
one, built its model and graph, and explained its own sample of changes. More workers only add copies of that cost.

## Options

| option | outcome |
|---|---|
| Estimate the size of an edit, and give a small one to few workers. | Not built. On an idle cluster all workers are fastest whatever the size, and in a burst few are, so the length of the queue decides and no estimate is needed. |
| Cache the whole base on every worker. | Not built. It takes 8 copies, cannot fit on large networks, and a job with one part has no sibling whose duration shows that it is overdue. |
| Cache a slice and a shard on every worker. | Kept, and [later deleted](verdict-cost.md). |
| Let workers warm their own caches, as before. | Replaced. They do not know the stored assertions, whose results on the base cost a pass over every route. The leader now sends a dry run of the deployed policy against itself, and its result tells the scheduler who has a shard. |
| Send a patch instead of the policies. | Kept. A job no longer carries two whole policies to each worker. |
| Start the dry run before the proof ends. | Not built. The engine need not terminate on a policy that is not strictly monotonic. |

## Measurements

`benchmarks/verdicts.py`, 8 workers on 8 cores of an AMD EPYC, one run of each commit. Shards and patches were measured
together. Single verdicts use no shards, so their row shows the rest of the change alone.

| seconds | before | after |
|---|--:|--:|
| median of 20 single verdicts | 0.212 | 0.180 |
| CPU time of the controllers for each | 0.094 | 0.061 |
| slowest in each of three bursts of 20 | 3.02, 2.59, 2.76 | 1.89, 1.70, 1.66 |
| with a worker killed; paused | 4.78; 3.78 | 2.84; 2.31 |
| with the leader killed; paused | 4.18; 4.66 | 4.20; 5.14 |
| workers' summed peak memory, MiB | 2,005 | 2,427 |

A new leader did not know who had a shard, and waited a second before asking, so the retried burst used slices. It now
asks at once; that change is not measured.

With ten times the rules, the median single verdict took 0.86 s, the slowest of one burst 7.3 s, and the workers 4.9 GiB.
All of these runs predate the indexed evaluator for causes.

## Distance from the limits

The limits are estimates for a one-rule edit of the 1.1 MB policy. The stages within a process were not timed separately.

| process | CPU time | limit | what the limit assumes |
|---|--:|--:|---|
| client: read, JSON, TLS | 28 ms at best, on a busy machine | 3 ms | three passes over the text at 1 GB/s |
| controllers: compile, prove, diff, patch, merge, log write | 61 ms | 10 ms | a few passes, a proof of the changed rule alone, one synchronous write |
| each of 8 workers: compile, model, repair, compare | 130 ms, the mean of all edits | 5 ms | compiling only the changed rule, and one visit to each class |

The workers are furthest from their limit, because each compiles and specializes the whole policy for every edit.

## A question for separate machines

Do 96 one-core workers finish a burst of reranking verdicts 8 times as fast as 8 do? One machine cannot answer that,
because its workers share the cores. It has not been measured yet.
