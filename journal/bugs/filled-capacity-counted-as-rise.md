# Filling in a capacity counted as a rise of load

Found by an independent test. A change that only filled in an empty `bandwidth_mbps` failed `max utilization`, although
no load changed.

**Cause.** A link with no capacity in the base had the old utilization 0, like a new link.

**Fix.** Its old utilization is its old load over its new capacity. More load on it is still refused. Comparisons of
sweeps had [the same bug](sweep-counts-filled-capacity-as-worse.md). The fix has no cost.

**Test.** `filling_in_a_capacity_is_refused_only_if_the_load_rises` in `crates/metaroute/tests/gate.rs`.
