# Three empty controllers took a lost history's positions for their own

Found by an independent test of operations.

## How it showed

After the loss of all controllers' disks and 25 new writes, the cluster served version 0 and admitted workers at version 2.

## Cause

Every new cluster started in term 1, so the new log reached the positions that the workers had seen.

## Fix

The first term is random. The first controller writes the membership entry itself, because `Raft::initialize` takes no term.

## Cost

None.

## Test

`new_cluster_contains_no_position_of_another` in `consensus/tests.rs`.
