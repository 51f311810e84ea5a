# Duplex circuits gave no link

Found by an independent test of 0.5.0. Two strands on one circuit, or one circuit for each direction, were omitted.

**Cause.** The trace needed exactly one strand at a termination, and a list of circuits was read as one id.

**Fix.** Strands keep their order through a circuit, and lists of circuits are split.

**Cost.** None.

**Test.** `netbox_circuits_of_any_id_and_strand_count_are_links` in `crates/import/tests/import/inventories.rs`.
