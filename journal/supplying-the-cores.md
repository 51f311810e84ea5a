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

With few workers a group has only some blocks, and separate turns sent more messages than the lockstep had. Such groups now share a turn. For 8 workers
and 6,000 routers that took the messages from 104,000 to 78,000, and the predicted time from 6.5 to 5.9 s.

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

A cheaper kernel then took it to 15.1 s. The busiest machine is a slow one that hosts a region: it routes for 9.5 s and spends 5.1 s on its
sockets. A median machine needs 7.8 s for a region, and 6.6 s for customers. So with equal machines and this placement the limit is about 9 s.

## Repairs

The first backbone link of the target carries no selected route, yet its failure kept the two workers at its ends busy for 1.1 ms a block.

| change | effect |
|---|---|
| Opening a block, as above; a failed link is assessed without opening the block; only remote originations on stored paths are evaluated. | Opening had been half of the cost. |
| If no hosted router changes its slot, new paths are added to the stored ones. A conflict falls back to the full merge, which drops unused paths. | The merge had been 29% of the repair. |
| A version with the same prefix lists shares the classes and the order of the blocks. Route changes are counted by class. | They had been 24% of all time in small changes. |
| A worker plans before its peers have joined. | Not measured: the benchmark has no compilation to overlap. |

Together, the predicted time for that link fell from 3.6 to 1.8 s. About 0.5 s of each is the graph of a view, which the benchmark multiplies.

Two later changes have no separate measurement: only the lanes that have changed are merged again, and a block is not opened if all its changed classes restart.
With them and a factor of 5 below, the return of a region's worker fell from 6.4 to 5.3 s. A customer's edit did not get measurably faster in a sample of one block in 64.

The loss of a region's worker restarted nearly all classes, so the assumed cost of a repair was measured again. Seconds, with a run from empty tables
in parentheses:

| `REPAIR_FACTOR` | 136 workers | 12 workers with cheap sockets |
|--:|--:|--:|
| 1 | 13.2 (15.4) | |
| 3 | 12.3 (14.9) | 40.3 (29.5) |
| **5** | 13.9 (14.9) | 34.4 (32.0) |
| 8 | 18.8 (14.8) | 30.1 (28.5) |

## Other links in the inventory

Any other topology had started from empty tables, because stored blocks are indexed by the candidates of one topology. They are now renumbered, and a
route over a removed link loses its slot and seeds the repair. With 8 real workers and 6,000 routers, removing one link took 2.7 core-seconds of routing
instead of 63.6.

## On separate machines

One run of the whole target on 136 one-core machines, with the schedule, the encoding and the cheaper kernel, but before the changes to repairs.

| seconds | 0.6.0 | then | predicted | limit |
|---|--:|--:|--:|--:|
| from empty tables | 61 | 22.8, after about 5 s of setup | 15 | 1.6 |
| a backbone link fails; returns | 7.8 | 2.7; 3.7 | 2.3; 3.0 | 0.2 |
| the convergence of a customer's edit | | 7.7 | | |

All workers finish together. During the exchange the mean worker routed for about 28% of the time and was idle for 45%. The least idle ones were machines whose host took 50 to 70% of
their time, even when they had nothing to do, and every phase of every group waits for every host. The benchmark has no such machines, so its wall time
equals the busiest worker's and the real one does not. Page faults were a quarter of one sampled worker's routing.

## Wrong guesses

- That the priorities would matter. Short turns and independent groups gave the gain.
- That placement by cost would be the next step. Regions and customers differ by 18%, and machines by 70%. Customers have two providers in random regions, so on
  paper no placement saves over a quarter of the advertisements. Neither was built.
- That a copy of a set is always as good as the interned one. Unless links change sets, an id has only the bits that distinct sets need. Copies overflowed it, and
  the checksums between workers reported that in the seeded simulator.

## Left

- A phase waits for all hosts, including those with no work in it.
- Slow machines get equal shares, which costs a factor of 1.6.
- Merging the received paths is 17% of a run from empty tables, the audit 8%, and the export filter 7%. The kernel's gates could cut the last.
- Each view builds its graph again, in about 20 ms at the target.
- A schedule without phases was not measured again. [Earlier](shard-repair.md#steps), it had needed 1.7 times the extensions.
