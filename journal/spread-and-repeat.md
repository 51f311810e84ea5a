# Spreading and repeating the slices of a verdict

## Problem

At the whole target on 136 one-core machines, 0.6.0 gave the slowest of 20 verdicts after 36 s, and 90% of the workers had finished at 20 s.
Each worker had one range of the destinations. Nothing was repeated while a worker got a tenth of a core, and one substitute took a lost
slice from empty tables (72 s). The leader rebuilt all loads for each batch of messages, and merged all results on its one thread.

The limit for that burst is 1.7 s: one wide edit spread over all cores, beside 19 small ones.

## Slices

| option | outcome |
|---|---|
| Many slices, each a task with its own base | Not built. A slice of 1,000 cost as much as one of 96, so 8 tasks would cost 8 times as much, on the worker and on the leader. |
| One task and one simulation for a set of slices | Kept. The base of any subset is derived from a cached superset: 8 to 47 ms for one second copy at the target size. |
| Assign classes by hash | Not built. An edit of one customer would touch a block on every worker instead of one block. |
| Weighted consistent hashing, with the weights in the log | Not built. Two fixed copies already let a share vary from 0 to 16 slices with no convergence, and a new leader needs no record. The price: a change of the members converges all bases again. |
| Dispatch only the affected slices | Not built. A small task now takes about 45 ms, and the leader would need every class's signature. |

We expected scattered ranges to slow the kernel, whose blocks want near origins. They do not. One share of 136 at the target size, in ms of CPU time
(`benchmark_reports`, one run each on a busy machine, before the faster compiler, kernel and comparison):

| ranges in the share | first base | router drain | wide region | wide community | next hops that a wide preference changes |
|--:|--:|--:|--:|--:|--:|
| 1 | 4,643 | 475 | 1,242 | 1,572 | 190,595 |
| 8 | 4,910 | 417 | 1,183 | 1,885 | 818,356 |
| 32 | 4,993 | 382 | 1,279 | 1,840 | 1,120,703 |

The last column shows how unevenly one range samples a wide edit. We chose 8, because each repeated slice pays the fixed cost of a task again.

The layout first followed the events, as before. One announcement then moved every boundary, and each epoch sorted all origin sets. It now
follows the inventory.

## Repetition

An output cannot be divided, so a share is complete only with its own result or with those of all its parts. In the seeded simulator, with 8 workers and
tasks of 100 ms, a burst of 20 takes 2 s. It stays under 3 s with one worker dead, paused, or at a sixth of its speed, which alone would need 12 s.

With real processes (6 workers of one thread, 6,000 routers, one run each on a shared machine), the slowest of 20 verdicts took these seconds. The new binary also has the faster compiler,
kernel and comparison, so compare each row with its own first column:

| | no fault | one worker at a sixth of its speed | the next burst | one worker paused |
|---|--:|--:|--:|--:|
| 0.6.0 | 8.3 | 41.9 | 39.6 | 20.0 |
| with repetition | 2.3 | 2.8 | 2.1 | 3.2, with the slow one still excluded |

At first a repetition was an ordinary task on an idle worker. On 136 machines the leader fed a burst over 2 s, so workers were often idle for a moment, and
the next verdict then waited behind a repetition. Optional repetitions now have their own threads at low priority.

## Speeds

The leader compares each worker's time with the median of the same job. A worker's CPU time, which 0.6.0 used, cannot show a slow core.

The first rule reduced a share after 3 slow tasks of 5. That was wrong twice:

- With 6 workers on one machine, the recipients of a slow worker's slices looked slow in turn. Their times are now scaled to 8 slices.
- On 136 machines it reduced 98 workers in 160 decisions within 9 minutes, and excluded only two. Small edits are uneven, and a virtual machine is often delayed for a moment. Each
  decision changed other workers' sets, and a recipient could get several slices. The rule is now 6 of 8, with one slice for each recipient. That has not run on separate machines yet.

## The leader

With 200 real workers, a small policy and 800,000 prefixes on one busy machine, the leader's process took 70 to 77 ms for each verdict of a burst, 12 of them on its main thread, and
0.08 cores when idle. 0.6.0 took 49 ms with 100 workers and 251 with 400, in another run. A tree of merges was therefore not built. From 256 workers a share has several owners, so a
verdict has at most 255 results unless it is wide or late.

## Rechecks

Rechecking only the changed classes and an eighth of the rest still took 4.3 s on each of 136 workers after a small rollout, because each built a new model. That is now done once a
minute, and takes 1.3 s in `benchmark_bases`. The recheck of a version takes 5 ms on a worker with no changed table, and otherwise about 0.6 s.
The cost is that a change which `Difference` misses is found within 8 minutes instead of seconds.

## Overload

Admitted verdicts timed out after most of their work. Refused clients searched for the leader again and retried every 250 ms, so their last error was that no controller leads. A fixed limit cannot
suit both verdicts of 0.1 s and of 10 s, so the leader measures its rate while it is saturated, and refuses what would wait for half of its timeout.

With 4 workers, the `production` policy, 30 arrivals a second and a timeout of 15 s (one run each, on a busy machine):

| of 600 | verdicts an hour | their median wait | timed out | told that the cluster is busy |
|---|--:|--:|--:|---|
| 0.6.0 | 18,800 | 12.9 s | 411 | 2, after 15 s |
| with admission, and the other speed-ups until then | 23,900 | 4.6 s | 7 | 431, after 0.08 s |

At 80 a second, with the clients on the same cores, the rate fell to 16,700 and 56 of 1,600 timed out. Verdicts are admitted freely until 8 have finished.

## On 136 machines

One run at ab1a919, which includes the first steps of the compiler, the kernel and the comparison, so it does not isolate this change:

| seconds | 0.6.0 | then | goal |
|---|--:|--:|--:|
| one verdict, median of 10 | 2.6 | 0.87 | 0.3 |
| slowest of 20 | 36 | 6.3 | 3 |

In that burst the leader started the last job after 2.2 s, and a worker's jobs took 2.6 s of CPU time. One of the edits was wide.

## What remains

Beside a feed of routes, each new epoch costs a worker 480 to 690 ms at the target size (`benchmark_bases`), against about 50 without events. It was 500 to 940 before the
stable layout, on a busier machine, so that change gained little by itself. The comparison takes 220 ms, the base 130 and the model 105. From reading the code, they build the owners of all
prefixes and partition the classes again.
