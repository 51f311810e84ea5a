# A restart hid a confirmed write from a pending restore

Found by an independent test of storage.

## How it showed

The restored controller crashed or hung before its restore took effect. The other two confirmed a write, and were killed. When all
three ran again, the restore discarded that write with no error.

## Cause

A controller stored the evidence of such a write only if it had never heard the third, so not after hearing its pending restore.
It also stored it only after a request to the third had failed, which takes seconds if that machine is silent.

## Fix

A peer whose last report was a pending restore counts as absent too. Each controller stores the evidence when it applies the write,
and the leader waits for that before it confirms.

The fix of [abandoned-restore-returns-with-old-disk](abandoned-restore-returns-with-old-disk.md) later replaced these records.

## Cost

One more commit for each confirmation while a controller is absent in this sense. Not measured.

## Test

`write_blocks_a_restore_whose_controller_crashed_before_it_took_effect` and
`write_blocks_a_restore_although_no_request_to_its_controller_has_timed_out` in `consensus/tests/restores.rs`.
