# `--base-version` reverted an unedited inventory

Found by an independent test of 0.5.0.

**Symptom.** After `chmod -R`, `rollout --base-version N` also deployed the old inventory, which undid a colleague's change.

**Cause.** A new ctime counted as an edit, and the leader compared the inventory with version N instead of the base of the
directory.

**Fix.** With `--base-version`, the client includes the pulled inventory only if its rows differ from the base of the
directory.

**Cost.** One more request, if the inventory may have changed.

**Test.** `a_base_version_does_not_deploy_an_unedited_inventory` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
