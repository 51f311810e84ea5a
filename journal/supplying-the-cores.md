# Supplying the cores of the running network

## Problem

At the whole target on 136 one-core machines, a convergence from empty tables took 61 s, and the cores waited for 57% of it. The
limit is 1.6 s: the 215 core-seconds of `simulate`, spread evenly. The workers routed for 1,400 core-seconds and sent 14 GB.

## A benchmark that predicts separate machines

`benchmark_convergence` runs the real routing of all workers in one thread. Each has a virtual clock, which advances by the
processor time of its steps and by the cost of its sockets: 130 µs for a message and 16 ns for a byte, at each end, as
[measured before](recovery-on-many-machines.md). A message takes 0.7 ms. Machines take from 0.6 to 1.7 times as long as the median one.
With `--scale 24` the workers converge one block in 24, and its time and bytes count 24 times.

| 0.6.0, whole target | separate machines | predicted |
|---|--:|--:|
| from empty tables: GB | 14 | 12.5 |
| mean routing, s | 10, with the compilation | 7.9 |
| wall time, s | 61, with the compilation | 31 |
| a link fails: the busiest; the mean; wall time, s | 4.5; 0.3; 7.8 | 3.5; 0.5; 3.6 |

So it predicts the work within a quarter, and half of the wall time. It lacks the compilation and the classes, the leader, heartbeats,
jobs on the same core, TCP's windows, and the 9% that the kernel of an idle machine took. It also multiplies costs that do not grow
with the blocks, about 0.5 s, and sees too few messages in phases that few blocks take part in. All figures below are predictions from
single runs on a machine with a load of 30 to 100, where the processor time of equal runs differs by up to 20%.

## The schedule

In 0.6.0 a turn advanced all open groups, including their audits, before it sent anything. So the groups moved in lockstep, a short step
waited behind long ones, and one root handled 70,000 reports: 8.5 s of its core.

| change | reason |
|---|---|
| A turn advances one group by four blocks. | Other groups and reports wait for milliseconds. |
| Audits have the lowest priority. | They are a third of the work and no peer waits for them, so they fill the gaps. |
| Quiescence is detected by credit instead of vector counters. | A worker that sends updates passes its credit on, and needs no report. |
| Each group has another root. | No worker handles all reports. |

With these and the changes of the next section, the wall time is within 2 to 8% of the time for which the busiest machine is busy. It had
been 33% above it. With machines within 15% of the median:

| blocks in a group; open groups | priority | wall, s | busiest, s | thousands of messages |
|---|---|--:|--:|--:|
| 0.6.0: 48; 8 | none | 22.0 | 20.8, the root | 376 |
| 24; 8 | transit phase, oldest, audits | 15.3 | 13.7 | 804 |
| 48; 6 | the same | 14.5 | 13.4 | 451 |
| 48; 6 | the same, without the limit on the rate of messages | 12.4 | 12.0 | 453 |
| 48; 4 | the same | 13.4 | 12.8 | 451 |
| 96; 3 | the same | 11.8 | 11.1 | 278 |
| 48; 6 | earliest phase | 14.2 | 13.2 | 457 |
| 48; 6 | oldest, audits | 12.1 | 11.8 | 451 |
| 48; 6 | oldest | 12.1 | 11.3 | 456 |

The differences between the priorities are within the noise. Larger groups save messages, so there are now four of up to 96 MiB. The
limit on the rate of messages stays, because the benchmark understates the small messages that it prevents.

## Less work for each advertisement

A block has 18,300 advertisements of 22 lanes on average, in 6,500 sections. Customers attach to edge routers in any region, so each of the
83 workers that host them hears from all 50 regions.

| change | share of the routing time, before; after |
|---|---|
| A route is encoded as its difference from the previous one in its section. A path is that one with other first hops. | 12.5 GB; 5.5 GB |
| Received sets are copied into the block's table without a lookup, unless the block is repaired. With the previous change: | 12%; under 5% |
| A link that passes five sixths of the sample routes is not filtered by its sender. | 9%; under 5% |
| A prefix list that many rule lists read no longer activates them for each block, and a run from empty tables evaluates only hosted originations. | 15%; 3% |

Together with the schedule, the predicted wall time fell from 31.2 to 17.7 s.
