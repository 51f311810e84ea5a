# Ties of parallel links are part of a table

## The problem

Traffic and delay depend on which parallel links of a hop rank equal. A table had only the selected link, so the comparison
decided the rest statically where it could, and otherwise replayed the path with the reference evaluator
([the earlier fix](bugs/few-parallel-links-slow-verdicts.md)). With 3,300 rules that read `route.hops`, and every twelfth link of
`carrier` doubled, one edit had no verdict after 200 s. No benchmark network had parallel links, so no benchmark showed it.

## Options

| option | result |
|---|---|
| Decide more cases statically. | Not built. It was the earlier fix, and any rule that reads the route defeats it. |
| Replay with the compiled policy. | Not built. The cost still grows with classes times hops times path length, in each comparison. |
| Record the ties where the offers are compared. | Chosen. The kernel has every offer in a register, so the limit is one comparison for each parallel link. |

A table keeps its ties as a bit set over the parallel links, and repair and sweeps maintain it. A changed tie is then a change of
the table like any other. The static ranking, the replay cache and the separate rebalancing of sweeps were deleted.

## Result

Single runs of `simulate --base` for that edit, with 4 threads on an overloaded AMD EPYC VM:

| | user CPU time |
|---|--:|
| 0.6.0 | stopped after 487 s |
| ties in the tables | 39.3 s |
| the same, with no parallel links | 36.8 s |

The engine's oracle tests and the recheck compare the ties with the reference evaluator. `generate --overlaps` makes such networks.
