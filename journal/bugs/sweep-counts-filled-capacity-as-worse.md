# A sweep called a filled-in capacity worse

Found by an independent check of parallel links and sweeps. Filling in an empty `bandwidth_mbps` made `sweep
--base-network` list a failure as worse, although no load changed. Emptying the cell made the failure better.

**Cause.** A link without a capacity has no overload, and that was compared with the overload in the other version.

**Fix.** If only one version has the capacity of a link, the base gets the change's cell. More load on the link still counts.

**Cost.** One more pass over the arcs for each report.

**Tests.** `filled_capacity_makes_no_failure_worse` and `removed_capacity_makes_no_failure_better` in
`crates/metaroute/tests/failures.rs`.
