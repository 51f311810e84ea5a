# At a round trip of 400 ms, the controllers kept no leader

Found by an independent test of operations.

## How it showed

With no fault, a rollout timed out while the leader stopped leading five or six times.

## Cause

The leader's lease is 600 ms, and its newest acknowledgment can be two round trips old. On each lapse, Raft refused writes and
reads, and silenced the leader for 1.5 s.

## Fix

The leader is no longer silenced, repeats a proposal that a lapse refused, and waits two election timeouts for a read. A longer
lease would have slowed every failover.

## Cost

A leader that has lost its quorum takes up to two election timeouts to refuse a request.

## Test

`leader_with_a_long_round_trip_keeps_its_term_and_refuses_nothing` in `consensus/tests.rs`.
