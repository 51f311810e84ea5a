# A blocked restore claimed writes that had preceded it

Found by an independent test of storage.

## How it showed

Two controllers restarted and confirmed a write while the third was down. A later restore on the third was blocked, with the message
that the others "have confirmed writes since".

## Cause

Their disks are the same whether the write preceded or followed the restore.

## Fix

The controllers record the position of the last such write, and the restore records which entries the file has. A write that the
file has blocks nothing.

For a write that the file lacks, the block stays, and the message says "may have". No fix is possible: the restored controller and
the other two exchanged no message between the two events, so all three disks are the same in either order, except for clocks.
Proceeding would discard a write that may have been confirmed after the restore.

The fix of [abandoned-restore-returns-with-old-disk](abandoned-restore-returns-with-old-disk.md) later replaced these records.

## Cost

That restore must be repeated once. While a controller is absent, the others store one more value for each write.

## Test

`write_that_the_backup_has_does_not_block_its_restore` and `restore_discards_a_later_write_only_if_it_is_repeated` in
`consensus/tests/restores.rs`.
