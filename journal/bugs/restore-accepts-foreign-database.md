# A restore accepted another cluster's database

Found by an independent test of 0.5.0.

## How it showed

`cluster restore` refused a backup of another cluster, but accepted that cluster's `controller.redb`.

## Cause

Only backups had a cluster ID.

## Fix

Every database has the ID, and a controller refuses another cluster's too. For a database of an earlier release, the restore
reads the `node.lock` beside it. A copy of such a file alone names no cluster. It is accepted only if a database that the restore
replaces has the same record of the first version. Comparing the workers' addresses was rejected: a new cluster may reuse them.

## Cost

If all disks are lost, the operator must first copy such a file into a data directory.

## Test

`database_of_another_cluster_is_not_restored` in `tests/cluster/backups.rs`, and
`a_copied_legacy_database_is_restored_only_with_evidence_of_its_cluster` and
`the_database_of_each_release_is_restored_on_its_own_cluster_only` in `tests/stored_data.rs`.
