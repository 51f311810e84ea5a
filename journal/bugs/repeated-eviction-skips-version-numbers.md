# Repeating an eviction after a restore gives version numbers of ten digits

- **Found by** a reading of the [previous fix](marked-worker-version-reused-after-restore.md).
- **Symptom.** The runbook says to repeat each `cluster evict` that followed the backup. The version after 3 then had the number 1799520963.
- **Cause.** The evicted worker never connects, so the numbers on its disk count as unknown.
- **Reverted fix.** They counted as known if a replaced database had the committed eviction. An independent check of the restore fixes
  showed that this reused a deployed number: an earlier restore can undo the eviction, and the replaced database can be a copy from before that restore.
  Absence from the newest manifest is no evidence either: another history may never have had the worker.
- **Cost.** The numbers are skipped again, unless the restore has `--last-version`.
- **Tests.** `version_number_of_a_worker_whose_eviction_a_restore_reverted_is_not_reused` and
  `version_number_of_a_worker_that_replaced_all_others_is_not_reused` in `tests/cluster/disaster_recovery.rs`.
