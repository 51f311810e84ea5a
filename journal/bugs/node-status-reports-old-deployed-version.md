# `status --node` reported an old deployed version as confirmed

Found by an independent test of 0.5.0.

**Symptom.** A worker that got version 2 from its peers while the controllers were down said that version 1 is deployed, and
exited with 0.

**Cause.** Only a directive of the leader set the deployed version.

**Fix.** Heartbeats carry it, with the log position at which it was current. A worker without a quorum adopts the one with
the later position. The higher version would be wrong after a restore.

**Cost.** A new field in heartbeats.

**Test.** `a_skipped_worker_learns_the_deployed_version_from_its_peers` in `crates/metaroute/tests/cluster/outcomes.rs`.
