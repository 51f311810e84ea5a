# Disks of a trial restore let a backup replace a newer one

Found by an independent check of the backups. The disks of an earlier trial restore replaced those of a cluster, and its
next backup overwrote a file with a newer version. That also happened to a cluster that had been restored before.

**Cause.** `find_lost_version` assumed that a restore ends the history that it supersedes. After a trial on other disks, that history continues.

**Fix.** A restore archives the number, time and source hash of each version that it removes from a controller's database, with those
that earlier restores archived there. It counts as having discarded only these.
The first fix archived the highest number that the restore knew to be used. A trial with too high a `--last-version`, or a second trial on
disks that had used the number for another version, still overwrote the file.
The current version counter was rejected, because a rollout or `mark-stopped` in the trial advances it. So was the time of the restore,
because a trial of an older file can follow the version.

**Cost.** One record, which earlier releases ignore. A restore reads the version records of each database; not measured. If no replaced
database had the file's newest version during a deliberate restore of an older file, the next backup needs another path. That file may be
the last copy of the version. `backup_with_a_discarded_version_is_replaced_only_after_a_restore` expected an overwrite after `--last-version`.
It now expects the refusal, and an overwrite after a restore on disks with the version.

An independent check showed that this includes a restore with `--id` on a lagging controller, although the other two had the version. The
refusal loses nothing and names the remedy, so it was kept, and the runbook states the rule.

**Tests.** That one, and the two `disks_of_a_trial_restore_do_not_replace_the_last_backup` tests in `tests/cluster/disaster_recovery.rs`.
