# Reconvergence under load

## Problem

The target is 9 s from a fault to correct routes, of which failure detection takes 4 s. An idle cluster needed 5.1 s, but
under the fault harness's clients the slowest case took 42 s.

All trials are on `carrier` with 8 workers, each cluster pinned to 8 of 32 cores. In 52 faults the old code exceeded 9 s
in 15 of 97 intervals, and took at most 19.2 s. The 42 s came from four clusters that shared 32 slower cores.

## Profile

Jobs took 41% of the processor time, routing 33%, sockets, clients and the harness's `simulate` 11%, and 10% was idle.
Without load, the loss of a worker cost routing 6.4 core-seconds, so 8 cores could be done in under 1 s.

The histories and node logs of the slow intervals showed two causes.

1. **Events restarted the rounds.** A convergence took 3 to 7 s, and an `inject` that times out after 3 s is followed by
   the next. One repair was restarted four times, until the harness suspended its events. An audit was lost in the same
   way, 0.4 s after a convergence.
2. **`add-worker` split regions.** Twelve of the 15 slow intervals followed a `replace-worker`. The ninth worker had taken
   about half a region from each of the others. The cut rose from 216 to 1,107 links, and to 1,405 after the eviction. That
   worker's border had 931 routers instead of about 60. This cause was on no list of guesses; it showed when a single
   convergence still took 11.6 s with the jobs throttled.

## Options

One run each of the same 13 faults (seed 1, 23 intervals), so differences of a few tenths of a second are noise.

| change | slowest | over 9 s | median | median `verify` |
|---|--:|--:|--:|--:|
| none | 19.2 s | 8 | 7.0 s | 0.82 s |
| throttle: jobs sleep 50 ms after each block while the active table converges | 20.4 s | 5 | 4.8 s | 1.44 s |
| nice 19 for the job threads | 17.9 s | 2 | 5.5 s | 1.18 s |
| whole regions: a load may differ from the mean by 20% | 9.4 s | 1 | 2.9 s | 0.85 s |
| **whole regions and deferral** | **6.5 s** | 0 | 3.2 s | 1.03 s |
| whole regions, deferral and nice 19 | 6.6 s | 0 | 2.8 s | 1.31 s |
| whole regions, deferral and throttle | 6.0 s | 0 | 2.3 s | 1.61 s |

*Deferral* means that new events and the prepared table wait until the current view has finished its rounds. Events also
wait for its reads. It has no measurement by itself, because that run deadlocked (see below).

Whole regions and deferral were chosen. Priority for routing gains at most 0.5 s more and slows every verdict, which users
wait for far more often. The throttle is in the commit "Try throttling jobs while the active table converges".

The costs: a ninth worker gets four of 40 regions, so the largest load does not fall, and an event that arrives during a
convergence waits for its end.

## Wrong guesses

- Priority was the first guess, and alone it did not shorten the slowest case.
- Elections and reconnection were not the cause. After `kill-all`, the workers served again in 0.7 to 1.2 s.
- Rebuilding the classes, graph and schedule for each event is a small part of routing's time. The kernel has over half.
- The first deferral waited for a read even if the view could no longer converge, and deadlocked in the harness's first
  fault. The simulator had passed, because its random runs never read in the middle of rounds. Now they do, and they fail on
  that bug.

## Priority, a second time

Three runs of 104 faults took at most 8.2, 8.3 and 8.2 s. A fourth, with new seeds on another machine, took 11.7, 11.4 and
9.8 s: failure detection, then one convergence of about 5.5 s. The same convergence costs 7.6 core-seconds, so routing had had
fewer than 2 of its cluster's 8 cores. Rejecting priority had been a mistake: the trials above ran on cores that were fast
enough not to need it.

One run each of the same 24 pauses and partitions (seeds 101 to 104, 38 intervals), with four clusters that share the cores.
Fourteen cores stand in for a slow machine.

| cores | change | slowest | over 9 s | median | median `verify` | p99 `verify` |
|--:|---|--:|--:|--:|--:|--:|
| 32 | none | 7.3 s | 0 | 2.9 s | 0.54 s | 1.9 s |
| 32 | throttle | 7.8 s | 0 | 2.3 s | 0.67 s | 3.7 s |
| 32 | **nice 10** | 6.5 s | 0 | 2.2 s | 0.76 s | 3.1 s |
| 32 | both | 6.2 s | 0 | 2.4 s | 0.89 s | 3.9 s |
| 14 | none | 12.7 s | 4 | 5.8 s | 1.29 s | 5.1 s |
| 14 | **nice 10** | 8.6 s | 0 | 4.3 s | 1.94 s | 8.2 s |
| 14 | both | 8.7 s | 0 | 4.2 s | 2.91 s | 10.4 s |

Job threads now run at nice 10. The harness keeps routing busy all the time, so its verdicts pay the most. Under
`benchmarks/cluster.py --steps load`, where routing is idle, four runs of each side had a p99 of 5.8 to 6.9 s before and 5.8
to 7.9 s after. In one run each, `status` during a burst fell from 108 to 18 ms and `explain` from 140 to 74 ms. Verdicts also
yield to other busy processes of the same scheduling group; that cost was not measured.

## Repeated audits

The harness failed in its first fault on `transit` with a 1.2 MB policy, 4 workers and 8 cores. The workers converged 19 s
after the fault, but only 3 of 53 audits finished within their timeouts. Each audit scanned all 370 million routes on the
routing thread, which takes 2.3 s on an idle cluster. Requests that arrived during a scan started another, and reads run
before convergence steps, so polling clients kept that thread busy.

A stable state is immutable, so a worker now reuses its audit of one. The same interval then took 36 s, in one run. The
result expires after 60 s, so that a later audit still finds a memory error. Moving the scan to the read pool was not tried:
it would free the routing thread, but not the cores.

## What is left

The slowest cases are now failure detection plus one or two convergences that share the cores with verdicts. Events that
arrive faster than the workers can agree on a view still prevent convergence, since a view needs one epoch on all members.
