# The rollout of a draft did not affect the base

Found by an independent test of 0.5.0.

**Symptom.** After `rollout DIR/new.mr` and `mv new.mr policy.mr`, the correction of a rule deployed both forms of the rule.

**Cause.** Only a rollout of the pulled root file was linked to the directory, so the base stayed the pulled version.

**Fix.** The record lists a draft as an ambiguous submission. A merge whose result depends on whether the root file had its
edit is refused, and `pull --base-version N` decides. Making the draft the base was rejected: a root file that never had the
edit would then remove it. See [recorded-base.md](../recorded-base.md).

**Cost.** After a draft, a different edit of the root file needs `--base-version` once.

**Test.** `a_deployed_draft_is_a_possible_base` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
