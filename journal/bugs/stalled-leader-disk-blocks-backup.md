# A stalled disk of the leader blocked backups

Found by an independent test of operations. Rollouts succeeded, but `cluster backup` timed out.

**Cause.** redb synchronized the temporary file in which the leader builds the backup.

**Fix.** That file is not synchronized. The client verifies and synchronizes its own copy.

A backup also waited for the lock of a snapshot that was being written. Only the installation of a snapshot now excludes it.

**Tests.** `backup_needs_no_fsync_of_its_temporary_file` and `backup_does_not_wait_for_a_snapshot_that_is_being_written`.
