# A restore deployed a refused rollout

Found by an independent test of 0.5.0.

## How it showed

A leader appended the commit of a rollout and crashed, and its successor refused the rollout. A restore of the former
leader's `controller.redb` deployed it.

## Cause

The restore applied the whole log, including entries that no quorum had stored.

## Fix

The commit of a version is applied only with proof: the controller has recorded that it applied or witnessed the entry, or the
log has a command that was decided on the resulting state. Otherwise the rollout is refused and listed.

Cutting the log at a stored commit index was rejected. That index lags behind confirmations, and earlier releases stored none,
so it would drop confirmed writes. Any other uncommitted write had an unknown outcome for its client, and may take effect.

## Cost

One more write for each version, which nothing waits for. In a `controller.redb` of an earlier release, a rollout that was
`committed` but not yet `deployed` may lack the proof; see [restore-refuses-committed-rollout](restore-refuses-committed-rollout.md).

## Test

`last_entry_is_restored_only_with_proof_of_its_commit` in `consensus/tests/restores.rs`.
