# The first version, and workers without sources

## Problem

At the largest size the first rollout took 38 to 52 s on 136 one-core machines ([planes](planes.md#where-the-time-goes)), and the workers waited for 63% of it.
The limit is about 10 s: one pass over 250 MB of input on the client and on the leader, one transfer, and 0.75 s of routing. Every stage waited for the whole of the one before.

A profile of the client and the leader in steps of 0.5 s showed this serial chain, in seconds of CPU:

| node | step | s | now |
|---|---|--:|---|
| client | read the policy, then the inventory | 0.7 | side by side |
| client | parse the inventory, for its warnings | 1.0 | beside the request |
| client | hash the inventory for a patch that the leader has no base for | 0.3 | only if it has one |
| leader | hash both, compile, parse the inventory | 2.2 | side by side |
| leader | replicate about 90 fragments, each after the commit of the last | 2.0 | 8 at a time |
| leader | diff every file against nothing | 1.0 | it counts the lines |
| leader | encode the compiled policy | 0.6 | beside the replication |
| leader | replicate the same chunks again, as the archive records of the commit | 5.3, on separate machines | the commit names them |

The earlier guess was that the sources reached the followers only with the commit. They had them from the submission, and got them twice.

On one machine with a load of 30 to 37 on 32 cores, three alternating runs with one worker, in seconds from the start of the client:

| until | before | with these changes alone |
|---|---|---|
| the leader appends the submission | 3.9; 4.1; 3.7 | 2.9; 2.5; 2.6 |
| it proposes the version | 6.1; 6.4; 6.0 | 4.4; 3.7; 4.1 |

## Workers without sources

A worker fetched 76 MB of sources beside 25 MB of compiled policy, stored only the sources, and compiled them after a restart. Few computations read them: `explain`, a canary,
`never`, the position of a warning, the recheck of one slice, and the reference evaluator for `max_prefixes` and `within`.

| option | |
|---|---|
| Store the compiled policy too | It ends the compilation after a restart, but not the transfer. |
| Fetch the sources in the background | 10 GB for 136 workers, beside the first verdicts. |
| A list of the tasks that need sources | It depends on the assertions, the warnings and the slice, and any new use would be a crash. |
| **Unwind at the first read, fetch, and run the job again** | It is the mechanism of cancellation, and covers every use. A worker that has needed sources keeps them current by patches. |

Routing must not depend on a fetch, because it continues in a partition. So the leader marks a policy that has `external` or `overlay`, and workers store its sources as before.
Only the first slice formats warnings now; all had.

The compiled policy is not in the log, since it depends on the release. A leader takes it from the proposal, or compiles it on another thread. A worker's database names the protocol
version of its copy, and drops one of another. Such a worker needs a leader once.

The test of a wrong compilation on the leader found that the plans of the recheck kept naming the wrong blob after the rebuild.

## Where the time goes

The question for separate machines: how much remains on 136 one-core workers, whose network, disks and page faults one machine does not have? The old build ran last, on the same machines,
whose memory had been touched by then. Seconds from the start of the client; one run each. The digest equals that of `simulate` in 0.6.0.

| stage | before, on other machines | **now** | half; 90%; last of the hosts |
|---|--:|--:|---|
| the leader appends the submission | 10.5 | 6.3 | |
| it proposes the version | 16.2 | 9.9 | |
| a host has stored it | 24.2 | 13.1 | 13.1; 14.4; 16.6 |
| it has built its table | 28.5 | 17.7 | 17.7; 19.7; 24.9 |
| it has converged | 41.5 | 30.0 | 30.0; 31.6; 34.7 |
| the client has its answer | 52.1, and **43.9** on the same machines | **35.0** | |

Until 90% had finished, a worker computed for 24% of the time, was in the kernel for 14%, and waited for 58%. It sent 58 MB instead of 134, and held 0.67 GiB instead of 0.76.
The last host to build its table took 2.5 times as long as the median for each step, and its plane converged last.

## No job before the first table

In that run a worker spent 3.6 s of CPU on the dry run that the leader starts for every new base, while it built its model and converged. Now it starts no job before it has its first table.
A second run, on faster machines, asked what that gains. The build of the first run went last on the same machines; it also lacks the other changes between the two runs.

| stage | half; 90%; last of the hosts |
|---|--:|
| the leader appends the submission | 4.4 |
| it proposes the version | 7.4 |
| a host has stored it | 10.3; 10.7; 11.4 |
| it has built its table | 13.1; 14.3; 15.8 |
| it has converged | 20.9; 22.3; 22.7 |
| the client has its answer | **22.9**, and 22.3 in a repeat; 26.4 with the build of the first run |

Until 90% had finished, a worker computed for 9.0 s (1.2 of them for jobs), was in the kernel for 3.8 s, and was idle for 13.0 s, mostly before the proposal. It held 0.60 GiB.
Ten rollouts of one edit then took 0.56 to 1.66 s, with a median of 0.87.

## What remains

- The workers are idle until the proposal. They could fetch the compiled policy while the submission replicates, which would save about 2.5 s.
- The convergence takes 7.8 s at the median, against 2.9 s in `benchmark_convergence`.
- 16 workers form one plane, in which most paths cross a process boundary. On one overloaded machine, their first rollout took 407 s of CPU for routing, 84 for sockets and 95 for the dry run,
  or 18 s on 32 cores, with a flat profile. The loss of a worker took 331 and 59, after 4 s of detection. Only smaller planes would reduce that, and
  [with several planes an outage has no assertions or traffic](planes.md).
