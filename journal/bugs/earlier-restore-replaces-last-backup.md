# Old disks with an earlier restore replaced the last good backup

- **Found by** an independent test of backups and restores.
- **Symptom.** A cluster was restored, lost all its disks, and was restored from the same file. A rollout and a backup followed. When the first disks returned, `cluster backup` exited with 0 and replaced that backup with one that lacked its newest version.
- **Cause.** `find_lost_version` took any history ID that the old file lacks for a later restore. It can be that of an earlier restore, which the file's history never heard of.
- **Fix.** The new backup must also list the old file's own history, as it does if a disk or a worker knew that history at the restore.
- **Cost.** If no node knew it, the first backup after a deliberate restore of an older file needs another path, or the removal of the newer file.
- **Limits.** A history that no restore started has no ID, so every restore of the same cluster counted as later than it, until a [later fix](trial-restore-replaces-last-backup.md).
- **Test.** `old_disks_with_an_earlier_restore_do_not_replace_the_last_backup` in `tests/cluster/disaster_recovery.rs`.
