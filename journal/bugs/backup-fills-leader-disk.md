# A backup filled the leader's disk

An independent test once saw the leader exit during a backup with too little free space.

**Cause.** The leader built the backup beside its database until the disk was full. A controller exits if it writes at such a moment.

**Fix.** The backup stops while 32 MiB are still free, and is then built in the temporary directory, with the same limit.

**Cost.** A backup needs 32 MiB more space, and one more system call for each write. Not measured.

**Test.** `backup_that_exceeds_the_free_space_of_the_leader_succeeds`, on a tmpfs. Without the fix, the backup fills that disk and fails.
The test does not force the concurrent write that ends the process.
