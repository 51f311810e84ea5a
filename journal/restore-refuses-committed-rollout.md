# A restore of an older database refused a committed rollout

Found by an independent test of storage.

## How it showed

Under 0.5.0, a client got the verdict `committed` while a worker was paused. A restore of a `controller.redb` of that cluster returned
to the previous version and listed the rollout as refused.

## Cause

The fix of [restore-deploys-uncommitted-entry](restore-deploys-uncommitted-entry.md) requires a proof that formats 1 to 6 do not store.

## Fix

If a follower got its last entry from the leader that created it, those two are a quorum, so its whole log is applied. `node.lock`
tells whose database it is.

## Cost

A leader's database of those formats, or one without its `node.lock`, is the same whether or not the entry was committed, so that
rollout is still refused and listed. If a leader crashed before its own write of the entry, a restore of the one follower that had it
can deploy a refused rollout, as in 0.5.0.

## Test

`log_counts_as_replicated_only_on_a_follower_of_its_last_term` in `consensus/tests/restores.rs`.
The open case is the expected failure `committed_entry_of_a_legacy_leader_is_restored_if_the_other_controllers_have_it`.
