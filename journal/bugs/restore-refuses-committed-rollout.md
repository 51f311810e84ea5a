# A restore of an older database refused a committed rollout

Found by an independent test of storage.

## How it showed

Under 0.5.0, a client got the verdict `committed` while a worker was paused. A restore of a `controller.redb` of that cluster returned
to the previous version and listed the rollout as refused.

## Cause

The fix of [restore-deploys-uncommitted-entry](restore-deploys-uncommitted-entry.md) requires a proof that formats 1 to 6 do not store.

## Fix

The restore also reads the databases that it replaces. An entry is committed if two controllers stored it, or a successor, in that
entry's term. It is discarded if a committed entry of a later term does not follow it. If the databases show neither, the restore
fails and asks for `--committed-version`: one file of those formats is the same in both cases.

The first fix applied the whole log of a follower. That was wrong: its leader may crash before its own write of the entry, and the
restore then deployed a refused rollout. Workers' disks are not read, because they are usually on other machines.

## Cost

With one surviving database that ends in the commit of a version, the operator must say whether it was committed. A copy of a
database that 0.5.0 itself restored looks like a backup outside its data directory, and its whole log is applied.

## Test

`a_committed_rollout_of_a_legacy_database_needs_a_second_database_or_the_operator`, on databases that 0.5.0 wrote,
`only_a_quorum_decides_an_entry`, and `committed_entry_of_a_legacy_leader_is_restored_if_the_other_controllers_have_it`.
