# `pull` dropped the change of a renamed file

Found by an independent test of 0.5.0.

**Symptom.** After a local renaming of a list, `pull` wrote a colleague's change to the unused old name, and the next rollout
removed it.

**Cause.** `pull` read the files that the base and the version named, and `rollout` those that the local root file uses.

**Fix.** Both merge the files that the root file uses, so this is a conflict.

**Test.** `a_change_of_a_file_that_was_renamed_locally_is_a_conflict` in `crates/metaroute/tests/cluster/checkouts/pulls.rs`.
