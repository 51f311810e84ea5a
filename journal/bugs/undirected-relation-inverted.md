# An undirected graph exchanged customer and provider

Found by an independent test of 0.5.0. igraph's GML and GraphML of one graph imported with opposite relations.

**Cause.** `source` and `target` had a meaning in an undirected graph, where libraries write them in either order.

**Fix.** An undirected edge that does not mean the same from both ends is refused. The file has lost the direction, and
a listed assumption would still give a wrong network. yEd drawings and containerlab keep the order of ends, and are
unaffected.

**Cost.** A file written by hand must now declare itself directed. So does the input of
`every_attribute_is_read_copied_or_listed`, whose assertions are unchanged.

**Test.** `an_undirected_edge_must_mean_the_same_from_both_ends` in `crates/import/tests/import/graphs.rs`.
