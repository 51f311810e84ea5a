# A stalled disk of the leader blocked backups

Found by an independent test of operations. Rollouts succeeded, but `cluster backup` timed out.

**Cause.** redb synchronized the temporary file in which the leader builds the backup.

**Fix.** That file is not synchronized. The client verifies and synchronizes its own copy.

**Open.** A leader with a stalled disk does not hand over, and a backup still waits for a snapshot that is being written.

**Test.** None in the suite, which cannot delay an fsync. It was checked by delaying them with strace.
