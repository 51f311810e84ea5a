# `cluster backup` overwrote the last backup of an earlier release

- **Found by** an independent test of the operator's tools.
- **Symptom.** After an upgrade and the loss of all disks, a new cluster's backup replaced a file of 0.3.0 to 0.5.0 with three versions.
- **Cause.** `find_lost_version` read only the archive. Such a file is a copy of the database, and has the versions since its last snapshot only in the log.
- **Fix.** It applies the log to a copy of such a file, as a restore does, and compares the resulting versions.
- **Cost.** The first backup after an upgrade needs space for that copy beside `--out`.
- **Check of the fix.** An independent check found that a full disk during the copy was reported as an unreadable backup, with the advice to
  remove it, and that other users could read the copy. An I/O error now has its own message, and the directory has mode 0700.
- **Test.** `the_backup_of_an_earlier_release_is_replaced_only_by_a_cluster_with_its_versions` in `tests/stored_data.rs`.
