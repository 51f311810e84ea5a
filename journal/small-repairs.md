# Small repairs in a plane

## Problem

In [planes](planes.md) of four shards, a customer's prepend took 0.76 s in the median plane and 1.6 s in the slowest. It changes one router's route in nearly
every block. The hosts routed for 0.35 to 0.42 s, against 0.2 s in the benchmark, which reuses its memory. An edit that changes no route still cost
each host 60 ms before its vote, and a slow machine 0.3 s. The limit is about 0.03 s, the dry run's time for one 136th of the destinations.

## Phases or none

Each group ran five phases unless the whole repair was cheaper than two blocks from empty tables. So 57 cheap blocks paid 14 messages and a round trip for each
phase of each group, mostly with nothing to do. One plane of 8 shards in the benchmark, with groups of two, six and three blocks:

| edit; estimated cost of a block, of one from empty tables | phased: s; messages | phased, larger groups | no phases |
|---|--:|--:|--:|
| a prepend toward a customer; 6% | 0.76; 5,800 | 0.60; 3,000 | 0.54; 1,700 |
| a drain; 7% | 0.84; 6,100 | 0.64; 2,700 | 0.71; 3,000 |
| a prepend of a customer's own prefixes; 26% | 0.75; 9,000 | 0.54; 5,700 | 0.70; 2,700 |
| a wide edit; 360% | 4.4; 46,000 | 3.2; 21,000 | not run |

Without phases the third edit routed for 0.37 s instead of 0.26, because no class restarted. So the choice is now made for each group. A group
runs all phases if it has a restart, a block that some shard starts empty, or a repair of over a quarter of a block. The others are asynchronous.

Larger groups save messages too, but an open block of a quarter of the network takes 13 MB, whose page faults cost more than they do.

## Less work for each block

| change | why |
|---|---|
| The stored paths are patched where a slot has changed, instead of being merged again for each changed lane. | The merge had been 13% of the samples of a prepend and a drain, and is 4%. It also replaced the two earlier ways to merge. |
| The route buffers of eight blocks are kept between runs. | With a memory allocator that never returns pages, a link's failure and return had cost a host 0.18 s instead of 0.34 s on separate machines. |
| The graph of a view is derived from the last one, unless links or sessions have changed. | Building it had been 27 ms, half of an edit that changes no route. |

The last change has a cost: a wrong derivation would now affect the dry run and the running network alike, and only a rotating recheck would show it.

## Not built

- **Exceptions and small classes.** In `simulate` they save 4% and 5% on this workload ([exception classes](exception-classes.md)). Shards would need a second round of groups, and would
  no longer check exceptions independently.
- **Hosts chosen by speed.** Seven of 130 machines were 1.9 to 3.1 times slower than the median for all four minutes, and they set the end of every convergence. Hosts are chosen before any
  job has measured them. Their steal time since the boot names only half of them: without the 8 or 24 machines with the most, the slowest host would have had a factor of 2.7 instead of 3.1.
- **Keeping the routes of a plane when a router changes its shard.** The new shard starts empty, and that alone costs what the return of a worker does: 3.1 s, against 3.5 s for the whole plane.
  Planes already confine the move to one part in 32.

## On separate machines

The question: what do these changes gain where page faults and wake-ups are expensive, and how long do a machine's return and a restart of all nodes take?

One run on 136 machines, with 32 planes. Seconds from the first update until half of the hosts and the last had converged, and the mean host's routing time. The earlier
figures are from the first run of [planes](planes.md), on other machines, and the changes were not measured separately.

| | before: half; last | routing | after: half; last | routing |
|---|--:|--:|--:|--:|
| a prepend toward a customer | 0.76; 1.6 | 0.42 | 0.51; 1.3 | 0.24 |
| a prepend of a customer's own prefixes | 0.74; 2.5 | 0.35 | 0.57; 1.5 | 0.29 |
| a MED that changes no route | | 0.07 | 0.01; 0.2 | 0.05 |

## A worker that keeps restarting

The question needed quiet machines: four workers on eight cores, 6,000 routers with a BGP policy, and one worker killed every 20 s and started 2 s later. A rollout
waits for the active table, which converged first for the loss and then for the return. The first run since a stable state now yields to a peer that is ready in its
first half. One run of each build, on different machines. The earlier build also lacks the other changes since "Call a shard's input to the start of a convergence a vote".

| seconds | before | after |
|---|--:|--:|
| one edit without restarts: the median of 8 | 0.5 | 0.4 |
| rollouts that were deployed in 80 s of restarts | 11 | 22 |
| those that met a restart | 13 to 22 | 8.7 to 11.6 |
| one more link in the inventory: without restarts; with them | 7.0; 32.8 | 4.2; 14.1 |

A rollout that meets a restart still waits for the worker's compilation and for its shard's convergence from empty tables.
