# A restore had no effect after one with a wrong clock

Found by an independent test of 0.5.0.

## How it showed

After a restore on a machine whose clock was 2 hours ahead, the next restore exited with 0 and was overwritten.

## Cause

The new term, index and epoch came from the clock and the backup alone.

## Fix

The restored controller starts the history above every number that the replaced databases, the other controllers and the
workers report. The clock remains only as an estimate for workers that are down. If that is too low, such a worker stops the
cluster when it returns, and repeating the restore while it runs succeeds.

## Cost

The first start after a restore waits up to `failure_timeout_ms` for workers that are down.

## Test

`restore_supersedes_an_earlier_one_whose_clock_was_ahead` in `consensus/tests/restores.rs`.
