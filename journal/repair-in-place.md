# Repair in place

## Problem

An edit withdrew each route over a changed link, with every route behind it. A region's IGP metric changes 0.04% of the next hops of the whole target, and
still took half as long as a run from empty tables. The withdrawal crossed into every customer's network, although a BGP session overwrites the metric.

**The limit** is to visit the routes whose weight changes, once. An extension takes about 0.15 µs in a dense pass, and 0.5 to 0.8 µs when it is restored along a path.

Times are CPU milliseconds of `benchmark_slice` for one share of 16, which has 101 blocks. The machine had 100 to 240 runnable threads on 32 cores, and one binary varied by
30%. The compared binaries ran at the same time. Counts are exact.

## Design

A weight that is restored along the old path under the new model ranks after its next hop's. So the old tree with restored weights is a valid state of the protocol, and
only a path that has become prohibited needs a withdrawal. The question is which weights differ from the old ones.

| option | outcome |
|---|---|
| Restore the old weights too, and compare | Not built. It doubles the restoring, and needs equal layouts. |
| Restore all weights in a dense pass, and audit them | Not built. Some lane selects nearly every link, so by estimate that saves a quarter of a run at best. |
| Decide from the statements of each link whether the changed registers pass it | Kept. If they reach another register there, the route is withdrawn as before. |

## Steps

Extensions in a block of the region's edit, in the attempt with the large budget, and the classes of 32 that it repairs:

| | extensions | repaired | a router's drain, extensions |
|---|--:|--:|--:|
| withdrawal | 47,700 | 0 | 3,100 |
| each outdated route takes a turn in the protocol | 32,400 | 15 | 840 |
| outdated routes are found by their slots, and only audited | 7,900 | 14 | 970 |
| the same with three times the budget | 18,300 | 22 | |

| converging the change, ms | region | group's preference | drain | an import MED | a prepend toward a customer |
|---|--:|--:|--:|--:|--:|
| withdrawal | 3,430 | 3,980 | 270 | 43 | 120 |
| in place | 2,370 | 4,110 | 190 | 33 | 290 |
| and no offer from a sender whose selection rules it out, with [huge pages](memory.md#huge-pages-for-blocks) | 2,190 | 2,950 | 130 | 6 | 250 |
| in another run: before the next step | 1,750 | 2,530 | 130 | 6 | 280 |
| the audit restores only the neighbors that can offer, and copies no row | 1,210 | 2,210 | 160 | 5 | 320 |
| in a third run: a first budget of a 64th of the links; a 192nd | 1,790; 1,630 | | 190; 160 | | 280; 190 |

A sender cannot offer if it has no route, if its next hop is the receiver, or if its selected link raises a field above a bound of the changed one. The last case fits a policy with a
`stage`. One that prevents valleys with communities gets only the first two.

## Wrong guesses

- That a region's edit is local. A quarter of the classes have paths through that region from most routers of each provider, and still start from empty tables.
- That an audited route costs a third of a turn everywhere. A prepend changes few lanes of many stubs, where restoring dominates. The larger budget kept those lanes out of the packed
  second attempt, and the edit took twice as long as with withdrawals. The smaller first budget regains part of that.
- That one exchange rate between a repair and a run fits all policies. With narrow routes, the drain of a region took 9.4 s against 6.1. The rate now follows the width of a route,
  and following the slots counts as a cost. It then took 6.8 s against 7.5.

## Not covered

Events, edits of the inventory's topology, changed prefix lists and overlays still withdraw. An edit of the AS path or of a community that every session keeps changes every weight
behind it, and costs a run from empty tables.
