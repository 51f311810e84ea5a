# A pull after `git stash` revived an edit

Found by an independent test of 0.5.0.

**Symptom.** After `git stash --include-untracked` and `git stash pop`, `pull` kept a rolled-back rule as a local edit.

**Cause.** The directory's ID came from the inode and the time of its record, so its rollouts were no longer found.

**Fix.** The record lists the rollouts. See [recorded-base.md](../recorded-base.md).

**Test.** `a_rewritten_record_revives_no_rolled_back_edit` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
