# Workers kept their routes after the restore of a backup without a version

Found by an independent test of operations.

## How it showed

`restore` reported version 0, and the workers kept forwarding by the discarded version.

## Cause

Such a backup has no manifest, and only a newer manifest replaces a worker's.

## Fix

`cluster restore` refuses the file, which has no policy or network to return to.

## Cost

The tokens of such a backup must be created again.

## Test

`cluster_without_a_version_is_neither_backed_up_nor_restored` in `tests/cluster/backups.rs`.
