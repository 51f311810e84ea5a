# Repeating an eviction after a restore gave version numbers of ten digits

- **Found by** a reading of the [previous fix](marked-worker-version-reused-after-restore.md).
- **Symptom.** The runbook says to repeat each `cluster evict` that followed the backup. The version after 3 then had the number 1799520963.
- **Cause.** The evicted worker never connects, so the numbers on its disk counted as unknown.
- **Fix.** They are known if a replaced database has the eviction and the databases prove its commit, because that database's counter covers them. Absence from the newest manifest was rejected as evidence: another history may never have had the worker.
- **Limits.** The numbers are still skipped if no replaced database has the eviction, as in a repeated restore, or if all workers of the backup were evicted.
- **Cost.** A restore decodes each log once more; not measured.
- **Tests.** `repeated_eviction_skips_no_version_numbers` and `version_number_of_a_worker_that_replaced_all_others_is_not_reused` in `tests/cluster/disaster_recovery.rs`.
