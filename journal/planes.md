# Planes

## Problem

On 136 one-core machines, each of 130 hosts had 150 routers for all destinations ([the run](whole-target-runs.md)). Customers attach in
random regions, so nearly every host was a peer of every other. That had four costs:

- Each phase of each group waited for all hosts, and some of those were 3 to 5 times slower than the median.
- A view cost 17,000 joins, and a convergence as many checksums. A first start needed as many TLS handshakes.
- Every host classified all 1,000,000 prefixes, and visited all 1,800 blocks in every change.
- One router's work was on one core, so the busiest host of a repair had up to 14 times the mean.

The limit for a run from empty tables is 0.75 s: the 100 core-seconds of `simulate`, spread evenly.

## The work by the number of shards

`benchmark_convergence`, from empty tables, with all destinations on N equal machines. Single runs on a loaded machine, in core-seconds:

| shards | routing | sockets | messages | GB |
|--:|--:|--:|--:|--:|
| 4 | 206 | 54 | 18,000 | 1.5 |
| 8 | 257 | 87 | 61,000 | 2.2 |
| 16 | 287 | 134 | 155,000 | 2.9 |
| 129 | 587 | 258 | 272,000 | 5.9 |

So few shards are much cheaper, and the other machines are better used for other destinations. A *plane* is a part of the destinations with its own few
shards. Within it nothing changes: a path-vector protocol between processes, with paths on the wire, the same audit and the same checksums.

## What it changes for a user

A router is now on one worker in each plane, so a dead worker takes its routers down only for its plane's prefixes. The same share of the (prefix, router)
pairs is missing as before. Each side of a partition still converges on all that it hosts. No single network has those routes, so `audit` cannot
compare them with a job, and omits the assertions until the planes agree again. Clusters of up to 32 hosts therefore keep one plane, and `plane_count`
overrides the rule.

We rejected taking a dead worker's routers down in all planes. It keeps one network, but four silent workers could then take down every router.

Views stay common to all planes, since a read needs one state and one tree. Only the vote crosses planes. Costs, phases and checksums stay within one.

## The first run on separate machines

The question: the benchmark lacks steal time and the cost of page faults, so how do 8 and 4 shards in a plane compare on the same machines?
Seconds from the first update until half of the hosts and the last had converged. The column for one plane is from the earlier run, on other machines.

| | one plane | 16 planes of 8 | 32 planes of 4 |
|---|--:|--:|--:|
| from empty tables | 17, with the handshakes | 7.9; 12.0 | 4.5; 8.3 |
| a customer's prepend, which changes a route in every block | 5.0, with a compilation | 1.2; 2.9 | 0.76; 1.6 |
| a backbone link fails, for the client | 1.9 | 1.5 | 0.56 |
| from `serving` to the first update, for the median host | about 10 | 5.0 | 2.2 |

Planes have four shards. Two would be faster again, but a failure would then affect half of the routers.

The 1.4 s that every host had routed for a small edit were no routing: the comparison of two models' prefix lists compiled the sources.

## Faults

A view is common to all planes, so at first any plane's fault ended the runs of all. Worse, a host that had finished admitted a returning worker at once, which
defeated the rule that protects a run from a worker that keeps crashing. A plane now follows only its own members into a new view until its run has ended.

The status had listed each router at each of its 32 workers: 640,000 names. Each is now listed at one.

## Where the time goes

The second run on 136 machines, with the [cheaper repairs](small-repairs.md) and the prepare beside the dry run. The method is that of [the earlier runs](whole-target-runs.md).
The digest of the first rollout equals that of `simulate` in 0.6.0. The shares are the workers' means until 90% had finished, and computing includes background rechecks.

| seconds | one plane | **32 planes** | limit | converged: half; 90%; last | computing | kernel | waiting | why the last was last |
|---|--:|--:|--:|---|--:|--:|--:|---|
| first rollout | 50 | **52** (38 in the first run) | 10 | 41.5; 42.9; 46.5 | 19% | 14% | 63% | one slow machine built its table 8 s after the median, and its plane then took twice as long |
| its convergence, from the first update | 17, with handshakes | **9.7** | 0.75 | 4.7; 6.0; 9.7 | | | | the same machine |
| one edit: the median of 10; the worst | 7.4 | **1.6; 3.0** | 0.3 | 1.6; 1.9; 2.6, for the worst | 19% | 10% | 66% | a slow machine routed for 0.83 s, the mean for 0.29 |
| 20 rollouts | 36 | **16.4** | 3.5 | 12.9; 14.5; 15.0 | 26% | 10% | 60% | the busiest routed for 3.6 s, the mean for 1.8 |
| a backbone link fails; returns | 1.9; 2.6 | **0.59; 0.57** | 0.2 | 0.44; 0.46; 0.55 | | | | a slow machine built its graph in 0.3 s, the median in 0.05 |
| a host is killed, until `audit --partial` | | **5.1** | | 4.1, its plane alone | | | | |
| it starts again, until a complete `audit` | | **11.2** | 2 | 4.9; 4.9; 9.9 | 8% | 5% | 84% | it compiled for 3.2 s, and its plane converged in 5.0 |
| all nodes restart, until a complete `audit` | | **24.0** | 5 | 15.7; 17.6; 18.2 | 44% | 14% | 39% | the slowest built its table at 11.3 s, the median at 6.6; the audit's job took 5.8 |

What stands in the way:

- **The first rollout** spends 16 s in the client and the leader, and 8 in the transfer. The model and the classes take 4 s beside the dry run. After the commit, 5.3 s pass in which the
  leader sends 182 MB and the workers are idle.
- **One edit** reaches the workers after 0.45 to 0.75 s, and the client waits 0.25 to 0.4 s after the commit. Building the table, the vote and a run without work take 0.2 to 0.35 s.
- **20 rollouts** are proposed after 8.5 s. Their convergence restarts most classes, and takes 3.5 s in the median plane.
- **Slow machines.** The slowest plane takes 1.6 to 2.7 times as long as the median. Nothing moves work away from a host that is less than four times slower.
