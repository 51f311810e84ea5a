# The read that found a damaged verdict was not retried

Found while adding the checksums.

## How it showed

`verdict` failed although two controllers had the record intact.

## Cause

`verdict` and `history` reported the damage as an internal error, which clients do not retry.

## Fix

They report the controller as unavailable, as `cluster backup` does, so the client reaches the leader's successor.

## Cost

None.

## Test

`verdict_that_is_damaged_on_the_leader_is_read_from_its_successor` in `tests/cluster/backups.rs`.
