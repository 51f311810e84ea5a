# A restore reused a version number that only a marked worker had

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a restore and `cluster mark-stopped worker-2`, the next rollout got number 2, which that worker's disk had for another policy. `cluster evict` did the same.
- **Cause.** The cluster learns discarded numbers only from workers that connect.
- **Fix.** A restore without `--last-version` clears each worker's registration. The entry that marks or evicts a worker that has not registered since also advances the version counter to the leader's Unix time in seconds. A fixed gap was rejected, because a second restore of the same backup would repeat its numbers.
- **Limits.** It assumes a correct clock, and on average fewer than one version each second between two such entries. A worker that no answering disk lists cannot be told from no worker. If a number is reused, the returning worker replaces its version, because manifests are ordered by log position.
- **Cost.** Version numbers have ten digits after such a restore. A local worker that does not start after a restore must be marked by the operator.
- **Tests.** `version_number_of_a_marked_worker_is_not_reused`, `version_number_of_an_evicted_worker_is_not_reused` and `worker_replaces_a_version_whose_number_a_wrong_last_version_has_reused` in `tests/cluster/disaster_recovery.rs`.
