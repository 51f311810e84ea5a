# Reports that follow the change

Unless a table says otherwise, figures are from `benchmark_reports`: CPU milliseconds of one of 8 workers for a whole
slice, on 6,000 routers and 80,000 prefixes. They are single runs on an overloaded AMD EPYC, and vary by up to a factor of
two. The figures before the change also had a slower build of the engine, so only rows in which the engine does little are
compared. The changes were built together; each row isolates the one that it names.

## The problem, and what each change gains

| case | cause | change | before | after |
|---|---|---|--:|--:|
| No edit, 1,000,000 demands | The reference evaluator divided every demand among parallel links, in every verdict. | `Model::decide_equal_rank` reads the links' statements. Different constant addends never tie. | 119 | 7 |
| No edit, the BGP workload | The same, and `survives` bound all checks twice and converged covering routes. | It shares the verdict's checks, and stops if it selects no affected prefix. | 629 | 11 |
| One link that changes no route | Other arc ids forced a visit of every router. | Tables are compared as runs of bytes, and checks differ only at listed routers and arcs. | 846 | 164 |
| One stub router | The same. | The same. | 1,012 | 198 |
| One link again | Each cell lookup lowercased its column's name. | An ASCII comparison. | 164 | 124 |
| One added prefix | The slice's boundary moved, and the base lost all summaries. | A base inherits summaries across slices and events. | 412 | 190 |

An edit of one rule takes 22. An inventory edit still rebuilds, on each worker, the owners, the demand index, the flows,
the slice layout and the model, each for 10 to 25. Removing that needs a network that is stored as a patch on its base.

## Wide edits: zones instead of lanes

The plan was to fold the paths of 32 classes in lanes. That needs the engine's transposed blocks and its SIMD dispatch, for
the old tables too, which a wide edit otherwise never opens. It was not built, so it has no figure.

A policy that reranks every route changes only 1 to 10% of the next hops. Every other router reaches one of those, its *head*,
on an unchanged path, so its delay changes by the head's amount and its packets end where the head's do. The comparison loads
the heads' paths, and needs only the size of each zone unless a finding could change there. The base caches a margin to its
bounds for that test.

Per changed table the reports still decode two tables and label every router, at about 3 ns a router for the labels, whose
branches are unpredictable. With 10% of heads, most of them stubs, reports remain about a third of the slice. A wrong guess:
that looking up single selections would do for the heads. With 560 heads in a table it cost more than decoding it whole.

Of nine bugs planted in the zones, six passed the existing property tests, whose networks are too small to have a zone that
is skipped. `packets/zones.rs` compares with a visit of every router and catches five of them. The sixth changes no result.

Another wrong guess: that an equal selection means an equal outcome. A router that originates two covering prefixes for
different origin ASes still originates when the longer one is prohibited, and the gate passed the dropped packets. The random
policies never prohibit an origination. An originating router with any changed table is now always a head.

## Many assertions

`avoid` was one fold over all routers for each assertion. It now tests the links that leave the avoided routers, and lists the
subtree behind each first violation. `reachable from` visits only its own routers. An index gives the checks of each
destination.

1,000 `avoid` without `to`, of which 831 fail, still take 8 times a run without them. The time is spread over finding the
exits, the search for alternatives, and listing and counting the violators, for hundreds of violated assertions in each class.
Counting by subtree sizes would remove only the last, and overrides with `from` need the routers.

## `verify --sweep` with demands

A link's load depends on every destination, so the sweep of a one-prefix edit covered all of them twice, and timed out.

| option | result |
|---|---|
| Sweep the unaffected destinations once for both versions, and only for their loads. | Built, and exact. It is still most of a whole sweep. |
| Cache the base's loads under each failure. | Not built: the first verdict on each version would still pay that. |
| Compare loads only under the failures that reroute the affected traffic differently. | Built for verdicts on large networks: 1,500 to 1,700. The report says what it skipped. |

Each slice sweeps the affected destinations of all slices, so that they agree on those failures with no message.

A sweep of all links spends over 80% in the engine's kernel and in copying weights, so the analysis cannot halve it.
