# A backup of an empty cluster replaced the last good backup

- **Found by** an independent test of the operator's tools.
- **Symptom.** After all disks were lost and the nodes started empty, a scheduled `cluster backup --out FILE` exited with 0 and replaced the last backup with one that `cluster restore` refuses.
- **Cause.** `--out` replaced any backup with any other. The same loss followed a new version 1, or old copies of all disks.
- **Fix.** The leader writes no backup before version 1. The command keeps an earlier file whose newest version (number, time and source hash) the new one lacks, unless both have the same first version and the new one follows a later restore.
- **Limits.** Only versions are compared, not tokens, events or verdicts.
- **Cost.** The first backup of a recreated cluster needs another path, or the removal of the old file.
- **Tests.** `backup_of_an_empty_or_unrelated_history_does_not_replace_the_last_backup` and `backup_with_a_discarded_version_is_replaced_only_after_a_restore` in `tests/cluster/disaster_recovery.rs`.
