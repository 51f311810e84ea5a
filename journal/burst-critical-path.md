# The critical path of a verdict and of a burst

## Problem

At the whole target on 136 one-core machines, one verdict took 0.47 s (goal 0.3), and the slowest of 20 took 4.9 s, or 7.6 s on an old base (goal 3), and 8.5 s
beside a paused worker (goal 5).

**Questions for separate machines.** One machine cannot show the leader's cost for 136 results, which of 136 machines of different speeds ends a burst,
or what a fault adds.

**The limit.** A burst costs the mean worker 2.3 s of CPU, and its first task arrives after 0.35 s. So no scheduler can end it before 2.7 s until the tasks are cheaper.

## The timeline of a burst

From the workers' logs and the call graphs of the run before this work and of run 1 below:

| seconds | what happens |
|---|---|
| 0 to 0.35 | 20 clients on 8 cores `stat` 10,000 files each. |
| 0.35 to 1.3 | The leader compiles and plans four edits at a time. On an old base it needs 12 s of CPU in all, on 4 cores. |
| until 1.6; 2.9; 3.6; 4.1 | The fastest worker, half, 90% and all have run their own 20 tasks. One wide edit is 1.0 s of the median worker's 2.3, and models are 0.65. |
| until 4.8 | The last wide shares finish. |

We had expected the small edits to matter most, and planned to send them only to the affected shares. All 18 together cost a worker 0.6 s, and the leader
cannot know the affected shares without the routes: an export rule of one customer can change any destination. That was not built, and neither was a batch
of tasks for each worker (the worker's main thread has 0.2 s of the burst), nor an earlier start of wide edits (the slowest machine runs all 20 in any order).

## The leader and the client

CPU in ms for one verdict on an old base, from call graphs on one busy machine, with the target's policy and one share of its prefixes. The second profile
ran when the machine was slower by a third, as its unchanged compilation shows (55 and 72 ms).

| change | before | after |
|---|--:|--:|
| Records of versions stay decoded. Each has the results of 1,000 assertions. | 9.8 | under 2 |
| The stored assertions stay parsed. | 3.9 | under 2 |
| Copies of a policy share their map of files, and a text keeps the paths that it names: merge, unused files, upload. | 20.2 | 13.6 |
| The merge check runs beside the dry run. It moves 101 ms off the path, or 1.4 s for an RPKI refresh, and saves no CPU. | | |
| The evaluators for the causes are built beside the dry run, and a long `match` has an index. | | |
| The client finds the leader while it reads, and does not free the policy. A job starts without a second confirmation of the leadership. | | |

On 136 machines, the stages of one verdict changed from 16 to 7 ms for the merge and diff, 35 to 17 for the judge, and 61 to 38 for sending and receiving. The whole
verdict did not: those machines were slower, and its worker stages took longer.

The assertions were part of the job's blob, which a worker fetches along the relay tree unless it equals that of the last job. Each rollout and each other set of overrides
changed it. They are now a blob of their own. The benchmarks use one set of overrides, so this was not measured.

**Two refreshes of the RPKI export** were the slowest verdict on an old base: 2.1 s to merge and 2.7 s to check, on the loaded leader. The merge used only 30 ms of CPU. It parsed each inserted
line in a pool of its own, so it waited for 330 thread starts. The check compared 5,000 rules that all test the list, and so differ in all four versions. Outside the prefixes that
one side edits, that side's lists equal those of the base. If the two sets of prefixes are disjoint, two checks with one side's lists undone therefore cover every input.

## Which worker runs a share

Each share had one owner, and each of its 8 slices a second copy on another worker. A late share was complete once all 8 had repeated their slice.
A worker that was often slow got a smaller quota of slices.

- **The slowest of the 8 set the pace.** It could not pass its part on. With a paused worker, one helper held the first small verdicts for 5.3 s.
- **Speeds hardly persist.** The correlation of a worker's busy time between two bursts was 0.2 to 0.3. The quotas made 112 decisions in four minutes, 46 of them exclusions, and each
  exclusion gave 8 other workers a second task for every queued verdict.
- **A repeated slice had no base.** A worker has 8 such slices and kept 3, so a repetition first spent 15 to 140 ms on it.

A model of 136 workers (log-normal speeds with a deviation of 0.22, 18 small and 2 wide edits, 2.6 s if perfectly balanced) gave these seconds, as the mean of 8 seeds. Only idle workers repeat in it.

| copies of a slice | parts of a share | an idle worker takes | no fault | one at a sixth | one dead |
|--:|--:|---|--:|--:|--:|
| 2 | 8 | late shares, the oldest first (as before) | 3.74 | 4.05 | 4.44 |
| 2 | 8 | any, from the most loaded worker | 3.74 | 4.00 | 4.42 |
| 2 | 2 | the same | 3.54 | 4.01 | 4.59 |
| 2 | 1 | the same | 3.64 | 4.27 | 5.01 |
| 3 | 1 | only late shares | 3.67 | 3.72 | 3.78 |
| 3 | 1 | any, from the most loaded worker | **3.36** | **3.47** | **3.59** |
| 3 | 2 | the same | 3.41 | 3.55 | 3.86 |

We first read this as a gain of 10%, and left the scheduler alone. Run 1 showed that real machines have a heavier tail than the model: its worker's CPU time was as before, its burst too, and
the paused worker cost 10.9 s. So we built the best row, and divide only long tasks. The quotas are gone: a new share goes to another holder if its owner is three tasks behind.

The price is a third copy of the tables and of their background updates, and that a lost worker's share now goes to two workers instead of eight. A single wide edit beside a dead worker should therefore
take up to 1.8 times as long as without the fault, against 1.1 times. In the seeded simulator, one verdict beside a worker at a sixth of its speed takes under 0.27 s, against 0.13 with its exclusion.

## Runs on 136 machines

Each column is one run on other machines, whose speeds differ: the leader's was visibly slow in run 2. Run 1 has the changes to the leader and the client, and run 2 the three copies and the check of list edits.
In run 3, idle holders also divide a long task before it is late, because the wide edit had ended run 2's burst a second after 90% of the workers. Runs 2 and 3 include a faster compiler and kernel, so
the gain is not the scheduler's alone: the mean worker's busy time fell from 2.9 to 1.9 s.

| seconds | before | run 1 | run 2 | run 3 | goal |
|---|--:|--:|--:|--:|--:|
| one verdict, the medians of two sets of 10 | 0.47 | 0.48; 0.57 | 0.59; 0.43 | 0.41; 0.55 | 0.3 |
| the same after a colleague's rollout | 0.55 | 0.56 | 0.51 | 0.52 | 0.3 |
| the slowest of 20 | 4.9 | 4.8 | 4.8 | 3.3 | 3 |
| half; 90%; all of its workers have finished | 3.6; 4.9; 4.9 | 3.9; 4.3; 4.7 | 3.2; 3.7; 4.7 | 2.4; 2.8; 3.2 | |
| the slowest of 20 on an old base, in two bursts | 7.6; 8.2 | 6.7; 4.7 | 3.9; 3.5 | 3.4; 4.0 | 3 |
| the same with a worker [at half of its speed](many-workers.md#the-second-run) | | 4.5; 6.4 | 3.3; 4.1 | 3.4; 4.8 | 5 |
| the same with a worker paused | 8.5 | 10.8 | 5.1 | 6.7 | 5 |
| the same with the leader killed | | 7.3 | 8.2 | 6.4 | 5 |

In runs 2 and 3, the digests of one small and one wide edit equal those of the reference. What remains, from run 3:

- **One verdict is no faster.** Its stages take these ms: read 43, send and receive 37, compile 40, prove, merge and plan 31, the workers 175, judge 21, store 21. It waits for the slowest of 136 machines.
- **A burst ends with the wide edit,** whose shares finished 1.6, 2.1 and 2.7 s after their dispatch (half, 90%, all).
- **On an old base, the leader is the limit.** It needs 11 to 13 s of CPU on 4 cores: 3.6 for two compilations of each edit, 1.6 for the merge checks, 1.2 for the results and 0.9 for the tunnel. The followers are idle, and could run the checks.
- **With the paused worker,** the workers had finished after 4.3 s. The check of an RPKI refresh waited for 1.6 s on the leader, and then took 2.7.
- **With the leader killed,** the clients reach the new one after 1.7 s, and start again.

Two load tests ran on one busy machine. In the first, a slow or dead worker changed the slowest verdict of a warm burst from 3.6 s to 3.8 and 3.5. In the second, 200 clients in a closed loop completed 94% as many verdicts
as 20 clients. An open arrival rate of 30 a second, four times the capacity, still collapses: at most 70 of 750 passed, and the binary from before this work fails too. The clients shared the cluster's four cores there.

## 1,000 workers

With 400 real workers and a small network on one machine, the idle leader used 0.08 cores, and a rollout 0.5 s of CPU. The visits of all workers in a tick were 4% of the idle cost, so they stay. Over a third
was system calls, many of them to wake the leader's thread for each status. A repeated status now waits in the queue for the next tick, and so does the reaction to any status of a standby.
The periodic directives are spread over five ticks. In one run afterwards, at another load, the idle leader used 0.06 cores, and a rollout 0.5 s as before.
A changed roster or directive still goes to every worker.
