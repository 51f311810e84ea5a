# Parallel links with numeric ids exchanged their numbers

Found by an independent test of 0.5.0. Two circuits exchanged their roles and metrics, and BIRD stayed on the old
circuit.

**Cause.** Any unique text identified a link, `role=primary` too, and no number did. Columns that disagreed went
unnoticed.

**Fix.** Addresses, `circuit_id` and `circuit` identify a link by name. Any other column moves an edited row only if no
column disagrees; otherwise the export is refused. Treating every number as an id was rejected, because it would refuse
an exchange of metrics in place. Rows that exchange all their cells still count as reordered.

**Cost.** Some edits that were guessed before now need `link_number`.

**Test.** `a_link_follows_its_numeric_id` and `columns_that_indicate_different_links_are_refused` in
`crates/metaroute/tests/bird/updates.rs`.
