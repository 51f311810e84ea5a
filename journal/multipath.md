# Multipath extends the ties of a table

## The problem

A metric change that made two paths tie passed the gate with no traffic moved. FRR sends half of that traffic onto the new path,
which in the example was a 10G link at 300%. Renaming a router changed the verdict, because the tie-break decided it.

## The limit

The engine must compare each offer with the selected route once, as the audit does. The comparison must visit each link that
carries packets once for each fold. A tie can change where no selection does, so an edit changes more routes: 1.6 to 2.5 times
as many in the workload below.

## Options

| decision | chosen | not built |
|---|---|---|
| Storage | The bit set of ties, with one bundle for each router: one bit for each arc. | A second, sparse set, which repair, sweeps and translation would each maintain too. |
| `max` and weights | Applied when a table is read. A failed link is then replaced by the next tie with no work in the engine. | Capping in the table, which makes one tie depend on all earlier ones. |
| Proof | Strict monotonicity of the policy with its later components frozen, by the existing prover. | A new property in each of the prover's stages. |
| Traffic | Each demand is divided by itself, in whole bit/s, so loads do not depend on slices and can be subtracted. | One pass for all demands of a class, whose rounding is not additive. |
| BIRD | `bgp_originator_id` breaks ties, because BIRD merges only routes of equal `cost`. | A digit of the MED, which takes bits from the rank. |
| Running network | A read computes the ties from the stable routes. | Storing them in each block, which every repair and audit would then maintain. |

A frozen component could make an invariant unsound: it would seem to keep its origination. So a policy in which another
component reads one is proved on all weights.

## Results

One thread runs slice 5/16 of a workload with 6,000 routers, 300 assertions and demands (`benchmark_slice`). `multipath` covers the
BGP decision up to the IGP metric, with `max = 16`. Times are in ms: medians of 5 alternating runs with their ranges, on a VM with a load of about 60.

| verdict | before this change | now, single path | now, `multipath` | ratio |
|---|--:|--:|--:|--:|
| First summary of the base | 78 (60-120) | 95 (66-122) | 107 (100-154) | 1.1 |
| Customer's community | 4.3 (3.3-5.3) | 5.1 (3.3-6.2) | 4.6 (4.3-5.0) | 0.9 |
| IRR refresh | 7.8 (6.6-8.1) | 7.4 (5.2-9.7) | 8.0 (5.4-8.9) | 1.1 |
| Session drain | 15 (12-22) | 16 (14-25) | 18 (15-20) | 1.1 |
| Router drain | 47 (38-59) | 44 (35-55) | 73 (54-74) | 1.7 |
| Wide change of preference | 433 (337-483) | 432 (421-554) | 996 (685-1,046) | 2.3 |

The goal of 1.5 is missed for the last two, and for a sweep of links (3.4 to 4.2 s against 1.6 to 2.2 s, slice 5/512). The first row may
be about 10% slower with a single path: in 8 more pairs of runs, the medians were 94 and 101 ms. A step in lanes has one more mask.

| step | comparison of the wide edit, ms | of the first summary, ms |
|---|--:|--:|
| First version: each branching router behind a head is a head (single runs) | 715-779 | 218 |
| A head only where branches reach different heads; ties are found by router, and applied to all lanes at once | 407 | 115 |
| The forest searches the selected path first; sums skip the test for parallel links | 348 | 101 |
| Single path | 54-69 | 68-87 |

The changes within one row were not measured separately.

### Ties in the audit

Share 5/16 of the same workload, with the model, the convergence and the comparison; medians and ranges of 5 alternating runs in ms, at a
load of about 130.

| verdict | single path | `multipath`, before | `multipath`, now | ratio |
|---|--:|--:|--:|--:|
| Session drain | 53 (34-76) | 84 (47-94) | 40 (33-66) | 0.8 |
| Router drain | 84 (59-130) | 118 (109-230) | 90 (83-129) | 1.1 |
| Wide change of preference | 576 (427-679) | 1,498 (1,223-1,555) | 902 (705-1,054) | 1.6 |

| change | stage of the wide edit | before | after | single path |
|---|---|--:|--:|--:|
| The audit, which has each offer and the prefilters, records the ties. A second pass had extended every arc. | convergence | 917 | 492 | 463 |
| A forest decodes the ties of a table in one pass, and folds over a flat list of edges. | comparison | 521 | 379 | 79 |

What remains is the comparison. A router whose branches reach different heads is a head too. A profile before the last part of that
change had 29% of the comparison in loading the paths of the heads, and 26% in listing them. Such a router needs no visit if all the
heads that it reaches have the same shift, which is not built. Sweeps were not measured again.

## The warning without `multipath`

In the case above no selection changes, so the tables of a single-path policy are equal. Keeping the ties between neighbors in every
table would give each policy the cost of `multipath`. So a verdict recomputes the weights around the paths of the 256 largest
demands, and only in the classes that the change can affect.

## Wrong guesses

- That few routers behind a head would have several next hops. Listing their next hops one at a time was the largest cost of the
  first version.
- That the heads were the whole gap. After that fix, loading and folding the forest still take most of the comparison. Whether the
  cause is more heads, or classes that fall back to all routers, has not been measured.
