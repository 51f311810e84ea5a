# Two controllers with slow disks elected no leader

Found by an independent test of 0.5.0.

## How it showed

With an `fsync` of 500 ms, the term rose about once a second and no election finished.

## Cause

A candidate had 400 to 600 ms, but an election needs its write and then the voter's.

## Fix

After each write of its vote, a controller starts no election for three to six times the duration of that write, plus a
backoff that doubles with each failed term. The wait ends when an entry of the term is applied. A longer fixed timeout
would have slowed every failover.

## Cost

After several failed terms, the next election may start up to 8 election timeouts later.

## Test

`two_controllers_with_slow_disks_elect_a_leader_in_a_few_terms` in `consensus/tests.rs`.
