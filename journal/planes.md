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
