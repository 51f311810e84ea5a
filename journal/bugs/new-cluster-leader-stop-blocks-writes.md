# Stopping the first leader blocked all writes

Found by an independent test of 0.5.0.

## How it showed

If the leader of a new cluster stopped just after its election, no write was confirmed until it returned.

## Cause

The first set of witnesses was stored by a leader, and only with all three controllers.

## Fix

A controller with an empty disk stores the workers of `cluster.toml` as its first set, before any vote. If the controllers'
configurations differ, they keep all sets, as in a change of witnesses. Any set that a leader chose replaces them.

## Cost

None.

## Test

`workers_of_the_configuration_are_witnesses_before_any_leader_chooses_them` in `consensus/tests.rs`.
