# A leader that no worker reached kept leading

Found by an independent test of 0.5.0.

## How it showed

`verify` got no result, and `routes` said that every router was down, although both followers heard all workers.

## Cause

The leadership depended only on the controllers' quorum.

## Fix

Controllers tell each other how many workers they hear. A leader that hears fewer than half as many as a follower for
`failure_timeout_ms` transfers the leadership. A connection that the leader is too busy to read counts as heard, so that
load causes no transfers.

## Cost

Until the transfer, the workers still count as unreachable. A leader that is cut off from only a few workers keeps leading.

## Test

`leader_that_hears_no_worker_hands_over_to_a_controller_that_does` in `consensus/tests.rs`.
