# Disks of a trial restore let a backup replace a newer one

Found by an independent check of the backups. The disks of an earlier trial restore replaced those of a cluster, and its
next backup overwrote a file with a newer version. That also happened to a cluster that had been restored before.

**Cause.** `find_lost_version` assumed that a restore ends the history that it supersedes. After a trial on other disks, that history continues.

**Fix.** A restore archives the highest version number that it knew to be used. It counts as having discarded only versions up to that one.
The current version counter was rejected, because a rollout or `mark-stopped` in the trial advances it. So was the time of the restore,
because a trial of an older file can follow the version.

**Cost.** One record, which earlier releases ignore. If no node knew the file's newest version during a deliberate restore of an older file,
and `--last-version` did not cover it, the next backup needs another path. Those disks equal the ones of a trial.
`backup_with_a_discarded_version_is_replaced_only_after_a_restore` expected an overwrite in that case. It now expects the refusal, and
an overwrite after `--last-version` or after a restore on disks with the version.

**Limit.** A trial with a `--last-version` above the real one, or a second trial on disks that have used the number, still counts.

**Tests.** The two `disks_of_a_trial_restore_do_not_replace_the_last_backup` tests in `tests/cluster/disaster_recovery.rs`.
