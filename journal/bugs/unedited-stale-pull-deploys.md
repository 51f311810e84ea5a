# An unedited old pull was deployed

Found by an independent test of 0.5.0.

**Symptom.** If only the inventory had changed since the pulled version, a rollout without an edit reported `deployed` and
changed nothing.

**Cause.** The request omitted the unedited inventory and its base.

**Fix.** The request has `network_checkout` without the inventory, and the leader checks both parts.

**Test.** `an_unedited_pull_with_an_outdated_inventory_is_refused` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
