# Paths, bad news and quiescence

## Problem

Without isotonicity a neighbor's better route can make a router's own route worse, so bad news also occurs in the middle
of an ordinary convergence. A router that then selects again may pick a stale route through itself. Checking a path for
each lane would be scalar work in a vector kernel, and would still allow path exploration.

## Choice within a process

A route never gets worse in place. It is withdrawn with its whole subtree before any of those routers selects again.
Ranks then rise strictly along every path at all times, so an offer that contains the router loses the ordinary
comparison, and a path needs no storage beyond the next hop.

The fear was the cost for `widest.mr`, where routes worsen constantly. Measured on `carrier`: withdrawals add 0.21
passes to 2.93 (`rasmark.mr`: 0.16 to 2.78; the isotonic `hot-potato.mr`: 0.00). On rings of 600, where the hop limit
prohibits many extensions, they add 1.25 to 3.18.

## Choice across workers

[Paths between workers](path-vector.md) later replaced this choice.

Considered on paper, not built:

- Paths on offers and fully asynchronous updates. Stale routes still explore the simple paths among border routers, and
  a barrier is needed anyway to make a full withdrawal cost one change.
- Acknowledged withdrawals (diffusing computations). A leaf that is released early picks a stale route from a worker
  that the wave has not reached.

Built: lockstep rounds, in which the workers first merge a mask of the classes that have withdrawals, and hold the offers
of those classes. The same merge detects quiescence by counting, and a queue never holds more than one round. The price is
a trip up and down the spanning tree in each round. Eight shards of `carrier`, driven in one thread: 12 rounds for each
group, 123 MB of updates, 1.69 advertisements for each route and 5.9 core-seconds, against 1.28 and about 2 core-seconds
when sharded by destination. That factor of 3 is why verdicts are sharded by destination.

## Counting route changes

Wrong at first: when events merged classes, all prefixes were counted with the changes of the first, so a full withdrawal
counted 24,000 changes for 20,820 lost routes. Prefixes that join a class now count one change for each router that
differs.

Starting a repair at the transit group instead of the first group changed the advertisements for each affected route, on
360 routers in one process, from 2.89 to 2.31 (one origin lost), 3.09 to 2.34 (a router) and 3.26 to 2.73 (links). The
excess over 2 is a first replacement that a later offer beats. Releasing offers in rank order would remove it, at a visit
or a round for each rank; not built.

## Settling the transit routers of all shards first

Built, measured and reverted (commit "Try settling the transit routers of all shards first"). Eight shards of `carrier`,
single runs side by side on a busy machine:

| | rounds | advertisements for each route | core-seconds |
|---|---|---|---|
| `rasmark.mr`, as it is | 211 | 1.61 | 4.6 |
| `rasmark.mr`, transit first | 325 | 1.15 | 4.4 |
| `widest.mr`, as it is | 72 | 2.02 | 5.0 |
| `widest.mr`, transit first | 123 | 1.26 | 3.6 |

The guess was that it would halve the CPU time. It saves 6% to 27%, and costs 54% to 71% more rounds, each of which is
several round trips between hosts.
