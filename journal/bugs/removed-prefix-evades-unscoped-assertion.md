# A removed prefix evaded assertions without `to`

Found by an independent test of 0.5.0. The packets of a removed /24 went from 1 ms to the 90 ms of a /16 that already
violated `max delay_us`. The change passed.

**Cause.** Only assertions with `to` followed removed prefixes, so that `reachable` would not forbid every removal.

**Fix.** A removed prefix is also followed if the assertion selects its covering destination. Its packets then have the
owner of that destination. A prefix that nothing covers can be removed as before.

**Test.** `assertion_without_to_follows_a_removed_prefix_to_the_covering_one` in `crates/metaroute/tests/gate.rs`.
