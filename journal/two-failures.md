# The worst of any two failures

## The problem

`--pairs` simulated each pair, and stopped at 1,000 links. The 17,406 links of `carrier` have 151 million pairs, at 18 ms of CPU each
for the links between regions. The goal was all of them, with demands, exactly, in 5 minutes on 32 cores: 9,600 core-seconds.

## The design

Lost routes, dropped traffic, violations and the load of each arc are sums over classes. For each of them,
M(f, g) = M + D(f) + D(g) + I(f, g), and the interaction I is zero unless some class has a reason.

- **Independence needs no isotonicity.** If the routers that two failures change are disjoint and not adjacent, and neither uses a link of the
  other, the union of the two states is stable, and the stable state is unique. The sets include the routers whose packets pass a change, so
  the same test covers loads, multipath and covering prefixes.
- **The larger failure comes first, in each lane.** Its partners continue from its state, and cost only their own subtree.
- **Lanes are classes,** so the 32 classes of a block share the pairs that are far from their origins. A covering table gets a second lane.
- **Slices send terms, not results.** The worst load of an arc is the best interacting pair, or the best two of its sorted D that do not interact.
- **An ordinary sweep describes the winners,** so the report, its examples and its counts come from the code that a full listing uses.

| option, not built | why not |
|---|---|
| One class in all lanes, with a second failure in each | Estimated at 300 to 500 ms a class, because no pair is shared. |
| Slices of first failures, over all classes | No terms to merge, but one global order makes a leaf the first failure of a whole tree, and each slice repeats the single sweep. |
| Send only large terms, and verify the candidates | The number of candidates has no bound: an arc's worst failure ties with every harmless partner. |

## Limits

iBGP sessions, `within`, `aggregate` and `advertise` let a failure act at a distance, so a search refuses them. A comparison with a base
sums overloads link by link for each pair, which is not additive, and keeps the limit of 1,000 failures.

## Measurements

One run each on a shared AMD EPYC with two to three runnable threads for each core, with `rasmark.mr` and 200,000 demands.

| | CPU seconds |
|---|--:|
| 455 classes (3% of `carrier`), each link alone | 4.1 |
| the same, all pairs of links | 90.7 |
| all 15,052 classes, all pairs of links and each link alone, in 472 MB | 2,806 |

The estimate was 10 to 30 single sweeps, and it took 22. The protocol is 64% of that, finding partners 4%, and measuring 3%.

On a quiet machine with 32 cores, the whole search takes 117 s (115 to 130 in three runs), 3,400 CPU seconds and 2.8 GB. So the cores are 90% busy.

| change, each by itself on the 455 classes | CPU seconds |
|---|--:|
| none | 78.7 |
| the links of one router share a round (removed again) | 76.8 |
| then, sizes are estimated again under a first failure with 1,000 partners | 68.3 |

A newly used link near an origin had seemed small, and so ran in a round with one lane.

| 55 classes | CPU seconds |
|---|--:|
| links | 14.9 |
| links, routers and groups | 45.8 |
| links, with `reachable`, `max hops` and `valley-free` for all routes | 62.8 |
| links, under the BGP policy | 25.7 |
| links, under `multipath` by hop count | 39.7 |

## Too many terms

With `multipath`, a demand crosses many more links, and each two of them interact. A search of 455 classes took 811 MB instead of 329, so the terms of
`carrier` would take many gigabytes. So a slice omits its load terms beyond a limit, and sends for each arc its highest interaction. Their sum bounds the arc's load. Further passes
send the terms of only the arcs with the highest bounds, until no other can enter the report. Each pass repeats the search. The number of passes for all of `carrier` has
not been measured.
