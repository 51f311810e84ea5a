# An aggregated MRT route had the wrong origin

Found by an independent test of 0.5.0. The origin came from an AS4_PATH that an aggregation had made stale.

**Cause.** RFC 6793's rule for AGGREGATOR was missing.

**Fix.** AS4_PATH is ignored if both aggregator attributes are present and AGGREGATOR is not AS 23456.

**Cost.** None.

**Test.** `as4_path_is_ignored_after_an_aggregation_by_a_two_byte_as` in `crates/import/tests/import/mrt.rs`.
