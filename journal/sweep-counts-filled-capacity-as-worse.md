# A sweep calls a filled-in capacity worse

Found by an independent check of parallel links and sweeps. Filling in an empty `bandwidth_mbps` makes `sweep
--base-network` list a failure as worse, although no load changes.

**Cause.** A link without a capacity has no overload in the base.

**Fix.** None yet. The base should use the change's capacity where it has none, as the gate does.

**Test.** `filled_capacity_makes_no_failure_worse` in `crates/metaroute/tests/failures.rs`, which is expected to fail.
