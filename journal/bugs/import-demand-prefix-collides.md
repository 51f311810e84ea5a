# An imported demand ended at the wrong router

Found by an independent test of the clients and connectors. With 10.0.1.0/24 in `--destinations`, a demand's prefix had
two origins, and an overload vanished.

**Cause.** Router N got the Nth /24 whatever the table had.

**Fix.** Prefixes that equal or cover one of the table are skipped.

**Cost.** None.

**Test.** `the_prefix_of_a_demand_is_not_in_the_table` in `crates/import/tests/import/text_tables.rs`.
