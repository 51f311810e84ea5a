# A worker with a full disk accepted a revoked token

Found by an independent test of operations.

## How it showed

`routes --node` worked with a revoked token for as long as the worker's disk was full.

## Cause

The worker's API used the stored list of tokens.

## Fix

It uses the newest list that has arrived.

## Cost

None.

## Test

`worker_with_a_full_disk_refuses_a_revoked_token` in `tests/cluster/backups.rs`.
