# `--base-version` undid a draft inventory

Found by an independent test of pulled directories.

**Symptom.** After `network update DIR/draft`, `rollout --base-version 2` deployed the unedited `DIR/network`, and undid
that update. 0.5.0 kept it.

**Cause.** `has_inventory_edit` took a difference from any possible base for an edit, and `--base-version` skips the check
for an ambiguous base.

**Fix.** Only a difference from the recorded base is an edit. The leader refuses the omitted inventory as ambiguous.

**Cost.** The directory needs a `pull`, or `--network`.

**Test.** `a_base_version_does_not_undo_a_draft_inventory` in `crates/metaroute/tests/cluster/checkouts/`.
