# An old disk with an abandoned restore discarded confirmed writes

Found by an independent test of operations. A restored controller was started with an empty directory instead, and clients wrote.
When its old directory returned, the restore took effect.

**Cause.** A restore took effect unless the other controllers had evidence of a later write, and they collected that only while the
restored one was absent. They had none if the restore was abandoned before any write, if the returning disk was copied before the
restore was blocked, or if their own disks were replaced. A first fix kept the evidence longer, and left these three open.

**Fix.** A restore now needs evidence that the last write of each other controller *preceded* it: a database that `cluster restore`
read has the write, or a process that ran together with that database ended with it. The position of the last write is part of
every snapshot, so a replaced disk has it. Lost evidence now blocks a restore, and the records of absences are gone.

Comparing clocks was rejected, because a wrong one would lose writes. An identity for each disk was rejected too: it misses an operator
who abandons the restore by moving the replaced database back.

**Cost.** Database format 8. A restore on an empty or old disk that has not run with the other controllers must be repeated once if they
have writes that it lacks. No rule avoids that: "write, then restore on an empty disk" and "restore on an empty disk, set it aside,
then write" leave the same three disks.

**Limits.** Two more pairs of histories leave the same disks, and in both the restore takes effect:

- The disk returns while no controller has the later writes any more. That is the loss of all three disks, followed by a restore.
  Letting a worker's version block it would block every such restore. `abandoned_restore_discards_no_version_that_only_a_worker_has` is its expected failure.
- The other two controllers were not stopped for the restore, wrote, and restarted without hearing the third. That is the runbook's
  procedure with a write between two stops. `restore_beside_running_controllers_discards_no_later_write` is its expected failure.

**Tests.** In `consensus/tests/restores.rs`: `old_disk_with_a_restore_that_was_abandoned_before_any_write_discards_none`,
`disk_that_was_copied_before_its_restore_was_blocked_discards_no_write`,
`write_blocks_a_restore_after_both_other_disks_were_replaced_by_snapshots` and
`old_disk_with_an_abandoned_restore_does_not_undo_a_later_restore`.
