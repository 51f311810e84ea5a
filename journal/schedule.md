# The order in which routers advertise

## Problem

A block runs 32 destination classes in lanes. A router pays for all 32 whenever one lane changes, so the cost is the
number of *passes*: link extensions of a whole block, divided by the number of link directions. One pass is the floor.
An earlier probe in which routers pull from all neighbors needed 7 to 19.

Routers here push: a changed router offers its routes, and a neighbor wakes only if it accepts one. A worklist sweeps a
fixed order in alternating directions, which bounds the work as Bellman-Ford does. The question was the order.

Passes and changes are exact counts. Times are CPU time of one thread on a busy 8-core EPYC, single runs, audit
included. The policy is `rasmark.mr`. The reference solver takes 11 to 13 s on `carrier`.

## Orders tried on `carrier`

| order | passes | seconds |
|---|---|---|
| one group, by degree | 9.11 | 5.9 |
| one group, by load in 16 breadth-first trees | 9.45 | 4.9 |
| groups of at most 256 routers, split at the most loaded routers; by distance from those | 8.66 | 3.6 |
| the same with groups of 512 | 9.57 | 4.3 |
| groups of 256, and every router with a mean breadth-first load over 10 in the transit group | 6.27 | 3.3 |
| groups of 256; loads and depths from the policy's own trees for 32 destinations | 5.65 | 3.0 |
| the same, and every router with a mean load over 16 in the transit group | 2.77 | 1.9 |

- Groups alone save no passes, but cut the time by a third: a group fits the cache.
- Wrong guess: that the topology would be enough. Hop counts miss the aggregation routers that carry core-to-core
  routes, and each late improvement through one of them repeats the whole network. Real trees find them.
- The threshold is not sensitive: 4, 8, 16 and 32 gave 3.17, 2.74, 2.77 and 2.78 passes (`widest.mr`: 3.88, 3.49, 3.08,
  2.93). It is 24. Learning costs about 12 ms for 24 samples; 12 samples cost 8% more passes.
- Sorting classes by the groups of their origins: 4.40 to 3.09 passes on a quarter of the classes. Sorting by position
  within the group too: 4.14 to 3.17 on rings.

## Other shapes (`benchmarks/shapes.py`)

| question | result | choice |
|---|---|---|
| Transit group by mean depth, or breadth first? | `carrier` 2.93 against 3.09 passes; rings 12.67 against 4.14 | breadth first |
| Is a transit group useful where it separates nothing? | random mesh 11.8 passes with it, 7.3 without; uneven regions 11.3 and 5.6 | transit routers next to a group of over 1,024 join it |

That last rule was a mistake as first written. On 20,000 routers, border links that no sample used joined 13 regions
into one group, which then absorbed their cores. So a group now follows only links that 3 sample trees use.
Advertisements for each route:

| groups follow | `carrier` | 20,000 routers | AS graph | grid | mesh | uneven |
|---|---|---|---|---|---|---|
| every link | 1.28 | 4.66 | 4.25 | 9.30 | 2.81 | 2.06 |
| links in 3 trees | 1.19 | 1.19 | 2.07 | 4.36 | 2.82 | 2.52 |

Ordering a group by load or by degree instead of depth was no better on the AS graph (4.40 and 4.59 against 4.25).

## A second round

Counting extensions by the groups of sender and receiver showed that transit routers advertised to other groups at every
turn: 0.51 passes on `carrier`, 4.4 on the grid and 4.3 on the AS graph. They now do so once the transit group has settled.
Times are CPU milliseconds on a busy machine, the minimum of 2 or 3 runs.

| option | result | kept |
|---|---|---|
| Defer the links from transit routers to other groups | `carrier` 379 to 333; grid 1,979 to 1,203; AS graph 1,071 to 675 | yes |
| Defer the links between any two groups | 331; 1,186; 964 | no |
| Also defer links that no sample tree uses | `widest.mr` on `carrier` 160 to 252, on the mesh 352 to 359 | no |
| The same by direction | 319; 1,487. A late improvement repeats the whole group. | no |
| One group, if a group has over half of the routers | uneven regions: `widest.mr` 566 to 238, `rasmark.mr` 183 to 127 | yes |
| A transit threshold of 100 | `carrier` 151 to 258; grid 288 to 828 | no |

The next figures are exact counts of work, in passes, where a turn counts as 6 extensions.

| order of the transit group | `carrier` | grid | rings | AS graph |
|---|---|---|---|---|
| breadth first | 2.31 | 17.7 | 4.32 | 7.36 |
| breadth first along links that 3 trees use | 2.25 | 14.4 | 4.25 | 7.06 |
| depth first in one sample tree | 2.22 | 14.4 | 4.94 | 7.23 |
| by depth in one sample tree | 2.23 | 15.1 | 4.45 | 6.94 |
| **depth first along the most used links** | 2.28 | 14.4 | 3.44 | 6.96 |

Sorting classes by the depth-first index of their origins in a sample tree saved 9% on the grid and 17% on rings, but cost
5% for `widest.mr` on `carrier`. It was not kept.

With deferred links a larger transit group is cheap, which moved the best threshold. Routes from the origins' groups also
spilled into other groups before the transit group had its turn; it now comes right after them.

| passes | `carrier` | `widest.mr` | grid | uneven | hubs |
|---|---|---|---|---|---|
| threshold 24 | 2.20 | 3.03 | 14.4 | 5.10 | 1.89 |
| threshold 10 | 2.21 | 3.00 | 13.4 | 5.10 | 1.53 |
| threshold 4 | 2.59 | 2.88 | 14.6 | 3.44 | 1.53 |
| threshold 24, origins' groups then transit | 2.00 | 2.99 | 14.3 | 5.10 | 1.89 |
| the same, starting with a backward sweep | 1.95 | 2.88 | 14.1 | 5.10 | 1.89 |
| **that, with threshold 10, or 4 if a group of over 1,024 remains** | 1.99 | 2.79 | 13.2 | 3.16 | |

The second threshold replaced the rule that transit routers join a large neighboring group. No gain, or a loss: leaves in
a group of their own (`carrier` 2.20 to 3.30), merging small groups up to 256 routers (2.56), ordering a group by load (2.23),
ordering the groups of an area by depth or load (no change), and groups along links in 1 or 6 trees (1.99 to 2.23 and 2.01).

## Transit networks

A transit network needs 3.2 passes and the AS graph 3.3, where `carrier` needs 1.75. On the AS graph, reselections add 1.14
passes: provider routes spread first, and get worse when the provider later finds a longer customer route.

The trial was BGP's own order. Links that set the first component, as one from a provider does, carry nothing until all
others have settled. Passes, then those of reselections:

| | `carrier` | `transit` | AS graph |
|---|---|---|---|
| the current schedule | 1.75 + 0.06 | 3.22 + 0.12 | 3.29 + 1.14 |
| provider links last | 2.55 + 0.01 | 3.14 + 0.02 | 2.35 + 0.88 |
| the same with one group | | 4.43 + 0.04 | |
| the current schedule, groups along links in 12 trees | 1.81 + 0.06 | 3.83 + 0.36 | 3.22 + 1.31 |

The wrong guess was that it would help `transit`. Its core has provider links between regions, so the core settles twice. It
saved 27% of the time on the AS graph and cost 49% on `carrier`, and is not kept.

## Levels and phases

Between workers a late route costs a message and a visit of a cold block as well, so the order was revisited. Over half of the links
of a transit network lead to or from customers, and those carried routes again whenever a provider's changed.

The trial above deferred every provider link, the core's too. Now the samples say which links are *dense*: over a quarter of the
sender's routes pass. Routers from which dense links lead into no cycle form *levels*, in topological order, and only the rest is
split into groups. A block then converges in five phases: up through the levels, the transit group, the inner groups, their offers
to the levels, and the levels. No rule or attribute is inspected.

Millions of extensions and reselections in one process, with those that learn the schedule, for a share of the classes:

| | before | after |
|---|--:|--:|
| `transit-growth`, `rasmark.mr` | 18.4 | 9.2 |
| `carrier`: `rasmark.mr`; `widest.mr` | 11.2; 13.8 | 10.9; 13.5 |
| mesh | 48.3; 22.3 | 19.3; 22.1 |
| uneven regions | 17.0; 21.6 | 14.2; 20.1 |
| grid | 16.7; 21.6 | 16.2; 20.7 |
| rings, hubs | | within 1% |

That is 2.1 passes on `transit-growth`, where the floor is 1. The AS graph was not measured again.

Each phase costs workers a round trip along their tree, so their number was varied. `transit-growth`, 33 blocks, 16 workers:

| phases after the transit group's | thousands of updates in them | kept |
|---|--:|---|
| one, without levels | 510 | |
| the inner groups with their offers; the levels | 457 | |
| the same, and three more for the levels | 445 | |
| the inner groups; their offers; the levels | 350 | yes |
| the same, and one for the last level | 350 | |
| the same, and seven more for the levels | 341 | |

Wrong guesses: that each level would need a phase, whereas messages already arrive about one level at a time. And that 16 workers
needed 11 passes. They needed 5.6; the counter included the samples, which every worker converges.

## One sweep toward the center

Counting offers by phase showed two whole passes over the inner groups. They spread the first routes to all their routers before the transit group had settled, and
then again. Now they get one backward sweep, and what it leaves waits for the next phase. Offers plus three for each turn, for each link direction:

| | before | one sweep | and whole areas as groups | instead, only offers toward the center wake a router |
|---|--:|--:|--:|--:|
| a carrier's policy, 20,000 routers | 2.05 | **1.84** | 1.91 | 1.84 |
| a BGP policy on `transit` | 2.45 | **2.04** | 2.09 | 2.04 |
| `carrier`: `rasmark.mr`; `widest.mr` | 3.88; 4.71 | **3.02; 3.66** | 2.89; 3.57 | 3.02; 3.66 |
| `transit`: `rasmark.mr`; `hot-potato.mr` | 2.45; 15.2 | **2.18; 9.26** | 2.15; 8.81 | 2.18; 13.7 |
| uneven regions; mesh | 9.95; 14.3 | **4.47; 10.8** | 4.86; 10.7 | 4.48; 10.8 |
| grid | 18.0 | **20.0** | 20.2 | 20.0 |

Rings and hubs stayed within 1%. Only the grid lost. Ordering a group by load, or merging small groups, changed the counts by under 8% in either direction.
On 20,000 routers the inner phase still takes 1.9 passes, probably because some routes reach the transit group only then. Returning to that group
at once in that phase, and a transit threshold of 5 or 7, did not help there and cost up to 40% elsewhere.

## Left

A grid and a random mesh are the worst cases: their trees point in every direction, so no single order suits 32 lanes.
Alternating between two perpendicular orders, as fast sweeping methods do, is untried.
