# Parallel links were matched by row order

Found by an independent test of 0.5.0. Removing a primary link at 150% passed, although the idle backup rose to 150%.
Removing the idle backup was refused. `survives link` refused a change that only exchanged two rows.

**Cause.** The diff and the sweep each paired parallel links by their index, and two inventories with equal ends in
every row counted as having equal link ids.

**Fix.** `correspondence/links.rs` pairs them by their cells for all checks. It reads the inventory without events,
because `link-set` makes cells equal. Comparing only whole bundles would hide load that moves between members. Refusing
ambiguous edits would block ordinary ones, so a tie follows the sorted cells.

**Cost.** Each comparison of two inventories reads all cells of the parallel links.

**Test.** `load_of_a_parallel_link_is_compared_with_the_same_link`,
`failure_of_a_parallel_link_is_compared_with_the_same_link` in `crates/metaroute/tests/gate.rs`.
