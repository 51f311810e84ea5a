# An unlinked node named `Total` refused the import

Found by an independent test of 0.5.0. The error called it a row of totals.

**Cause.** The network's check for spreadsheets applied to the generated file.

**Fix.** The router is named `router-Total`, and that is listed.

**Cost.** None.

**Test.** `an_unlinked_node_named_total_is_a_router` in `crates/import/tests/import/graphs.rs`.
