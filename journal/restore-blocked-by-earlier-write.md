# A blocked restore claimed writes that had preceded it

Found by an independent test of storage.

## How it showed

Two controllers restarted and confirmed a write while the third was down. A later restore on the third was blocked, with the message
that the others "have confirmed writes since".

## Cause

Their disks are the same whether the write preceded or followed the restore.

## Fix

The message says "may have", and the runbook names the case. The block stays: in general, only clocks could order the two events.

## Cost

Such a restore must be repeated once.

## Test

`restore_discards_a_later_write_only_if_it_is_repeated` in `consensus/tests/restores.rs`.
The open case is the expected failure `write_that_the_backup_has_does_not_block_its_restore`.
