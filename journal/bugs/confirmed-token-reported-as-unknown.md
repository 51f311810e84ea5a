# `token confirm` said that a restored token did not exist

Found by the project's test of stored data.

## How it showed

Once, on an overloaded machine, the command exited with 2 and `no token is named`.

## Cause

From reading: the leader plans a pending write again until its request ID is archived. If the entry was applied between those
two reads, the token had left the archive but was not yet in the leader's copy of the state.

## Fix

If the plan of an administrative action fails, the leader checks its request ID again.

## Cost

None.

## Test

`action_succeeds_if_its_entry_is_applied_while_it_is_planned_again` in `leader/writes.rs`.
