# Aggregation evaded `unreachable`

Found by an independent test of the core. A change replaced a filtered /24 with an unfiltered /23 at the same router,
and passed `unreachable to 10.0.0.0/24`.

**Cause.** `unreachable` did not follow removed prefixes.

**Fix.** It follows them to their former owner. With the owner of the covering prefix instead, a default route would
make every removal a violation.

**Test.** `unreachable_follows_a_removed_prefix_to_its_former_owner` in `crates/metaroute/tests/gate.rs`.
