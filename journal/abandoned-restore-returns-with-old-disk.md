# An old disk with an abandoned restore discarded confirmed writes

Found by an independent test of operations. Two controllers confirmed a write without the restored one, which was then started with
an empty directory. When its old directory returned, the restore took effect.

**Cause.** The others deleted their evidence of the write once that controller reported no pending restore.

**Fix.** They keep it until a restore is blocked or takes effect. A new restore is not blocked by a write that the database it
replaces has, since that write preceded it.

**Cost.** A restore of an older backup on a controller that has lost its disk may have to be repeated once.

**Open.** No evidence exists if the restore was abandoned before any write, if the returning disk was copied before the restore was
blocked, or if both other disks were replaced since. Such a disk looks like a new restore. A full fix needs an identity for each disk
in the replicated state, and was not tried.

**Test.** `old_disk_with_an_abandoned_restore_discards_no_write`, and the expected failure
`old_disk_with_a_restore_that_was_abandoned_before_any_write_discards_none`.
