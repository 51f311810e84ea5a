# Rollouts skipped a running worker after a restore

Found by an independent test of operations.

## How it showed

A worker was `stopped` at the backup, and running but cut off at the restore. The next version was `deployed` without it.

## Cause

The restore kept the mark, which the discarded history had cleared.

## Fix

A restore clears every mark. The leader marks a worker on its own machine again if it has evidence.

## Cost

The operator repeats `cluster mark-stopped` for machines that are still off.

## Test

`worker_that_was_stopped_at_the_backup_is_not_skipped_after_the_restore` in `tests/cluster/backups.rs`.
