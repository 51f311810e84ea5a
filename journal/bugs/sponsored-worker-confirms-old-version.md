# A worker that had lost its sponsor reported an old version as confirmed

Found by an independent test of operations.

## How it showed

A `stopped` worker reached only other workers, and then none. After a rollout it still said `is_version_confirmed: true`.

## Cause

A peer's confirmation lasted for the life of the process, although rollouts still skipped the worker.

## Fix

Until a quorum has admitted the process, the confirmation lasts only while the worker has a sponsor.

## Cost

A worker that restarts without a quorum is confirmed up to `failure_timeout_ms` later.

## Test

`an_empty_or_marked_disk_without_a_quorum_is_confirmed_only_while_it_has_a_sponsor` in the simulator's `worker_tests/recovery.rs`.
