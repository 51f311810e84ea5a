# An empty rollback advised undoing later versions

Found by an independent test of the clients and connectors.

**Symptom.** `rollback 1 --base-version 2`, for a change of the inventory alone, advised `--base-version 3`, which undoes version 3.

**Cause.** It got the message for an unedited pull.

**Fix.** The message says that both versions have the same policy, and names `--inventory`.

**Test.** `an_unedited_pull_of_a_version_with_an_unused_file_and_an_empty_rollback_are_refused` in `crates/metaroute/tests/cluster/merges.rs`.
