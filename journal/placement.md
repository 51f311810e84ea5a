# Placement and standby workers

## Problem

With [paths between workers](path-vector.md), a convergence costs what its advertisements cost. Placement kept regions whole,
which says little on `transit`, where most links ignore regions. And 1,000 workers each hosted six routers, so nearly every
link was cut, and each worker compiled the whole policy.

## Choices

METIS originally computed the first placement. The true cost is one advertisement for each router and worker that it has a neighbor on,
which is a hypergraph cut. Edge weights approximate it: the links of a hub count less, and those from a customer or a peer
almost nothing. No other weighting was tried. Greedy growing stays for `add-worker` and `evict`, which should move few routers.

METIS and the cheaper check of paths were measured only together, in one run each on `transit` with 2,700 rules, 8 workers and
8 cores:

| | before | after |
|---|--:|--:|
| prepare a policy that reranks every route | 9.0 s | 5.4 s |
| `audit` | 4.5 s | 2.4 s |
| prepare one of five edits | 0.22 to 0.26 s | 0.21 to 0.35 s |
| peaks of all nodes; the groups also shrank from 8 to 5 MiB | 4.9 GiB | 3.6 GiB |

Beyond 32 workers, only as many host routers as get 150 each. That number is a guess: the size of a region of `carrier`. In one
run of 1,000 workers on 32 cores, with `carrier` and 2,700 rules, the cluster started in 18 s, two edits were deployed in 3.8 and
2.2 s, and a reranking policy in 3.1 s. The nodes' peaks still sum to 47 GiB, which counts the shared binary once for each. A
standby worker's memory was not profiled.

## Replacing METIS

METIS installs process-wide handlers for SIGTERM and SIGABRT that `longjmp`, so a SIGTERM during the first rollout crashed the
leader. One of its files has an LGPL header, and it uses the C library's `rand`. Running it in a child process would have solved
only the first problem. `partitioner.rs` is now a multilevel partitioner in safe Rust with the same edge weights: it clusters by
weight for each router, grows parts from 8 seeds on the coarsest graph, and moves single vertices at each level.

The guess was that it would lose 10 to 20% without hill climbing. It is within 2% or better in all eight cases. With a
tolerance of 12% instead of 15% it split regions of `carrier` for 9 workers, and needed 807 advertisements for 16.
The figures are estimated advertisements for each class: one for each router and other worker with a neighbor of it, weighted
by the share of routes that the relation lets pass. Each placement takes under 40 ms.

| workers | `carrier`: METIS | now | `transit`: METIS | now |
|--:|--:|--:|--:|--:|
| 3 | 64 | 46 | 1,522 | 1,454 |
| 8 | 127 | 124 | 2,694 | 2,586 |
| 16 | 668 | 643 | 3,323 | 3,296 |
| 40 | 292 | 292 | 3,846 | 3,888 |

## The question for separate machines

Do more machines shorten a reranking rollout, and what does wide-area delay add? One machine cannot say, because its workers
share the cores and loopback costs little. These are one-core virtual machines, whose traffic passes through a tunnel on that
same core, and whose speeds vary by up to a factor of 2. The policies are `rasmark.mr` and `delay-first.mr` in turn.

| network | workers | rollouts, in seconds | of which prepare |
|---|---|---|---|
| `transit` | 8 | 30.0, 25.8, 24.7 | 22.6, 20.4, 19.6 |
| `transit` | 96, of which 40 host routers | 13.1, 12.0, 11.0 | 10.6, 10.0, 9.1 |
| `transit` | 9 | 20.6 | 17.3 |
| `transit` | the same in three sites, 40 and 80 ms apart; all controllers in one | 23.9, 25.8 | 20.6, 21.5 |
| `transit-growth` | 128 | 79.9, 75.7 | 66.4, 63.9 |

Delay adds a quarter, where lockstep rounds had doubled the time on `carrier`. Twelve times the machines gain only 2.2 times.

At the target size, one sampled worker spent about 10 s of each convergence on routing, 10 s on its sockets and 29 s in the
tunnel, for about 170,000 writes and 400 MB. So the number of messages is the limit, not the computation. Sending several
groups in one message, and delaying acknowledgments, were not tried.

That cluster ran with `election_timeout_ms = 10000`, because with the default its controllers had not got the inventory and a
policy of 27,000 rules into the log. The dry run of that policy had not finished after five minutes, so its convergence, and
with it the time to recover from a failed machine, is not known.
