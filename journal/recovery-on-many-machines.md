# Recovery on many machines

## The question for separate machines

At the target size, 96 one-core machines needed 57 to 125 s from a fault to a correct `audit`, although `simulate` needs 2 s of each
machine. Where does the wall time go: to computation on the busiest worker, to packets, or to waiting? One machine of 32 cores cannot
say: it lacks the cores and the memory for 96 such workers, and a packet on loopback costs a twentieth of one between machines. The cost
of packets grows with the square of the number of workers, so a smaller cluster does not answer it either.

All figures are single runs of `transit-growth` with 27,000 rules. The machines are virtual, their traffic passes through a tunnel on
their one core, and the slowest takes twice as long as the mean for the same work. Each of the four clusters had other machines, so
differences below a fifth mean little. `perf` sampled every machine.

## Where the time went

| seconds on one worker: the mean / the largest | wall | routing | sockets and tunnel | sent MB | sent packets |
|---|--:|--:|--:|--:|--:|
| first rollout | 133 | 32 / 43 | 27 / 37 | 761 / 1,514 | 183,000 |
| a worker is lost, with `audit` | 38 | 8.3 / 17.5 | 5.1 / 9.8 | 29 / 338 | 43,000 |
| it returns, with `audit` | 54 | 8.3 / 17.0 | 5.5 / 12.6 | 38 / 465 | 48,000 |

A message cost about 260 µs, counting both ends and TCP's acknowledgment, and a saturated worker sent 60 MB a second. The audit's
scan took 7 to 10 s of each row. A quarter of the routing time was in the kernel, much of it page faults.

## Changes

| change | gain by itself |
|---|---|
| **A region stays on one worker.** With 96 parts, customers had pulled the regions apart. | For three blocks in lockstep, the transit phase fell from 17.6 to 3.0 MB and from 21 to 13 turns, and all messages from 23,000 to 12,000. With the heartbeat change, the first rollout took 103 s. |
| **Keepalives overtake advertisements**, send buffers are limited, and an interrupted view halves the open groups. | See below. |
| **The routes from before an outage are kept** until it ends. | A heal exchanges no update. It costs the memory of the blocks that the outage changes. |
| **The first silent peer to return makes a worker wait for the others.** | In the simulator, a heal whose sessions return 2 s apart exchanges no update either. |
| Routing messages replace unchanged heartbeats. | Not measured alone. Heartbeats were an estimated third of the messages of a repair. |
| Background jobs wait for the convergence. | Not measured alone. They had taken 7 s of a returning worker's core in its first 18 s. |
| The systemd unit no longer makes the allocator return memory after 20 ms. | Not measured alone. `cluster up` still does, because its workers share one machine's memory. |
| `routes` and `explain` answer from the previous state after 3 s of a return. | Tested in the simulator only. Answering at once would make `cluster up` followed by `routes` omit rows. |

The levels of the schedule, restarted classes and the reuse of the closing audit arrived at the same time: see [the repair](shard-repair.md).

| seconds | before | after all changes |
|---|--:|--:|
| first rollout | 133 | 62; 62 |
| a worker is lost, until `audit` answers; not the same one | 38 to 62 | 26; 25 |
| it returns | 54 | 12 |
| 16 workers are cut off; before, the leader too | 125 | 20 |
| that heals | 95 | 3 |
| all nodes are killed and restart; before, by a power loss | 94 | 32 |
| rollout of one edit | 4.2 | 2.0; 2.6 |
| a backbone link fails; returns | 19; 16 | 15; 14 |
| BGP policy of 61 MB, 350,000 prefixes: first rollout; a worker is lost | 223; not run | 103; 55 |

## A burst that ended its own view

Whole regions concentrated the sending on 50 workers. When all open groups entered their last phase together, such a worker queued
250 MB, and its heartbeats waited behind them for over 4 s. Sessions ended before any group had closed, and the next view repeated the
burst. With 8 open groups that happened twice. With 16 it repeated every 11 s, and the network never converged. After the three
changes above, 16 open groups ended no session.

## What did not help

| option | from empty tables, without the start | the lost worker |
|---|--:|--:|
| 8 open groups, at most 2,100 messages a second (kept) | 19 s | |
| the same, and at most 100 turns a second | 17 s | 24 s |
| the same, and at most two large steps in a turn, so that workers overlap | 20 s | 23 s |
| 1,050 messages a second | 20 s | 23 s |
| that, and 16 open groups | 23 s, and 530 MiB more | 24 s |

Weighting the links between core routers by 30, or all internal links by 5, left the transit phase at 17 to 18 MB.

## Wrong guesses

- That asynchronous turns multiplied the advertisements. Letting each worker skip half of its turns changed the bytes by 4%.
- That the root of the spanning tree was the limit. It spends a third of its core on reports, and was the busiest in one cluster. In
  the next, another worker was, and the time was the same.

## The limit now

After the loss, the busiest worker had 0.4 s of idle time in 23 s, and the median one 12 s. It was also on one of the slowest machines.
Of the 32 s after a restart of all nodes, 12 pass before the first update: each worker compiles the policy and finds the
classes, and all wait for the slowest. Placement by measured speed, and one compilation for all workers, were not tried.

## Smaller networks, and three sites

`transit` with 2,700 rules. The three sites have round trips of 40, 80 and 80 ms, and one controller and three workers each.

| seconds | 9 workers | the same in three sites | 96 workers |
|---|---|---|---|
| rollout of one edit | 0.38 to 0.49 | 1.2; 1.5 | 0.49 to 0.61 |
| a reranking rollout | 12.1; 13.1 | 16.4; 16.6 | 4.7; 4.3 |
| a link between regions fails, and no next hop changes | 0.79 | | 0.82; 0.71 |
| a backbone link fails that many routes use | 5.6 | | 2.7 |

## One machine

1,000 workers on 32 cores, with `carrier` and 2,700 rules, started in 20 s. An edit was deployed in 1.6 to 1.7 s, and a reranking policy
in 4.4 and 3.1 s. In a second run, on 8 cores, the nodes had 23 GiB after the start and 25 GiB after those rollouts, counting shared pages
once. The goal is 20 GiB. A standby worker's memory was not profiled.

With 8 workers on 8 cores and `transit`, a reranking rollout took 4.4 s, and 9.4 s while a link changed state 50 times a second.

## Found by the fault harness afterwards

| violation | cause | fix |
|---|---|---|
| A worker dropped its routes 0.2 s after its full disk was repaired. | A new manifest met the error of a write from 0.7 s before, whose retry was not due yet. | A manifest gets one attempt of its own. |
| An audit had `has_quorum` and an unconfirmed version. | From reading the code: a worker has its lease before it has stored the leader's manifest. | Such a read claims no quorum. |
