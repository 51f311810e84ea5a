# A restore discarded a rollout that was confirmed after it

Found by an independent test of operations.

## How it showed

The restored controller started last. The other two deployed a version in the old history, which then vanished with no error.

## Cause

`cluster restore` changes one disk, so the other two controllers remain a quorum that knows nothing of it.

## Fix

They cannot be kept from serving: two controllers must be able to start while the third is down. So the restore is blocked if
a client has written since another controller started. A controller that has not heard the third since its start records such
a write on disk, so a restart does not hide it. The cluster then serves nothing, and says how to keep or to discard the writes.
Comparing times was rejected, because clocks may be wrong.

The fix of [abandoned-restore-returns-with-old-disk](abandoned-restore-returns-with-old-disk.md) later replaced these records.

## Cost

A restore on a controller that the others have not heard since before their last start may have to be repeated once. Until
the restored controller starts, the other two serve the old history and accept its tokens.

## Test

`restore_discards_a_later_write_only_if_it_is_repeated` in `consensus/tests/restores.rs`.
