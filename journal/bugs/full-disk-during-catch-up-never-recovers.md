# A controller whose disk filled during a snapshot stayed `recovering`

Found by an independent test of 0.5.0.

## How it showed

The controller logged one failed write, kept running, and did not recover after space was freed.

## Cause

The database thread ends at its first error, and only a write that Raft itself made ended the process.

## Fix

`Consensus::run` fails as soon as that thread does. The other threads and tasks end the process by an error or a panic.

## Cost

None.

## Test

`failed_write_outside_of_raft_stops_the_controller` in `consensus/tests.rs`.
