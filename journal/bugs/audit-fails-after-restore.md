# The first audit after a restore did not converge

Found by an independent test of operations.

## How it showed

An `audit` just after a restore timed out, although the network had converged.

## Cause

A worker raised the read's minimum version to its stored one, which the restore then lowered.

## Fix

Reads compare the epoch first, and the version only within an epoch. A restore raises the epoch.

## Cost

None.

## Test

`read_that_started_before_a_restore_accepts_the_lower_version` in `crates/worker/src/routing/reads/tests.rs`.
