# One flipped bit on a worker stopped the cluster

Found by an independent test of 0.5.0.

## How it showed

A bit of the log index in a stopped worker's database was flipped. The worker passed that manifest to its peers, and the
leader stopped serving because a worker had seen a write that it lacked.

## Cause

redb verifies its checksums only after an unclean exit, and a worker closes its database on SIGTERM.

## Fix

Workers and controllers verify every page at every start. The worker's state record needs no checksum of its own: each write
replaces it from memory, so redb never computes a checksum over damaged bytes.

## Cost

A worker reads its database twice at the start.

## Test

`refuses_a_changed_bit_in_the_state_of_a_closed_database` in `crates/worker/src/process/storage.rs`.
