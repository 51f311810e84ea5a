# A restored inventory was left out

Found by an independent test of 0.5.0.

**Symptom.** An inventory edit was deployed, and the original directory `network` was renamed back. The next rollout kept the
edit.

**Cause.** The client compared the inodes, sizes and times of the files with those of the pull, although the base was the
last submission.

**Fix.** The inventory is sent if its content hash differs from the pulled one, or if it was submitted since the pull. See
[recorded-base.md](../recorded-base.md).

**Cost.** Each `verify` and `rollout` reads and hashes the pulled inventory.

**Test.** `a_restored_inventory_is_an_edit` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
