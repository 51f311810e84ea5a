# Judging packets, and comparing two states

## The problem

Assertions and `explain` followed the path of one route. A router that filters a /25 forwards by the covering /24, and
the next router may have the /25. In a network of five routers `avoid` and `max hops` passed while packets crossed the
avoided router. The gate also needed to know which violations are new, on equal and on different inventories, and the
two kinds of diff had separate code: the one for inventories could not name a rule as a cause.

## Forwarding

The next hop of a route has that route, so the match never gets shorter along a path. Packets therefore form a forest, as
routes do, and where a router has the destination's own route both paths are equal. One forest serves the assertions
about routes and those about packets. The options were these; only the last was built, so the others have no figures.

- Walk each packet. That is the oracle of the property test.
- Store a merged table for each nested destination. A default route would double the memory.
- Look up a chain of tables, and share the work among destinations with the same chain (a packet class). A chain ends at
  a table in which every live router has a route, except in a sweep, where a failure can remove routes.

A slice needs the tables of covering destinations that other slices own. Adding them to its simulation would count them
twice in the totals, and route changes cannot be subtracted afterwards. So they are a second simulation, private to the
comparison.

## New and preexisting violations

The base caches a count and the worst router for each violated check and packet class. A comparison visits the subtrees
below the selections that differ, and corrects the count. A bit set of violators would avoid the fallback to the whole
table when the cached example is among the changed routers, but takes 750 bytes for each of 17,000 tables and each
failing assertion.

A pair that does not exist in the base cannot violate anything there. Treating a new prefix as unreachable in the base
would have let a filtered new prefix pass `reachable`.

A wrong guess: that equal checks and an unchanged path imply an unchanged result. Removing a longer prefix gives packets
back to a destination that had none, with no change in its table. Seed 80 of the property test found that.

## `avoid` with no alternative

Simulating the policy without the avoided routers would answer for that policy, but costs a convergence for each
assertion and is wrong for paths that start or end among them. The count is topological instead: a search over the graph
in which internal links are contracted, with the states of the transit rule and the valley rule.
