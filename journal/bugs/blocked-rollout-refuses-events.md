# A rollout that waited for a partition blocked events

Found by an independent test of operations.

**Symptom.** With two workers cut from each other and a rollout pending, every event after the first exited with 3.

**Cause.** Events wait for a repeated rollout that can commit. The test for that omitted partitions and a mismatch of the
running network.

**Fix.** It includes both, with the partition check that the commit uses.

**Test.** `a_rollout_that_waits_for_a_partition_delays_no_event` in `crates/simulator/src/cluster_tests/partitions.rs`.
