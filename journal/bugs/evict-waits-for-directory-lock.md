# `cluster evict` waited without limit for a lock

Found by an independent test of operations.

**Symptom.** `cluster evict --timeout 5` was silent for 32 s while an `add-worker` waited for its machine.

**Cause.** Both commands locked the cluster directory with no deadline, even for a remote worker, for which they write no
file.

**Fix.** They lock it only for a worker that `cluster up` manages, and wait only for the remaining time of the command.

**Test.** `the_timeout_covers_the_wait_for_the_cluster_directory` in `crates/metaroute/tests/cluster/deadlines.rs`.
