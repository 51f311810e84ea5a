# The edit of an unused file was ignored

Found by an independent test of 0.5.0.

**Symptom.** An edit of a file that the policy no longer used passed without an error, if a rollout had added the file.

**Cause.** Only `pull` recorded the hashes of files.

**Fix.** A rollout records them too.

**Test.** `an_edit_of_an_unused_file_that_a_rollout_added_fails` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
