# A second restore reused a version number

Found by an independent test of 0.5.0.

## How it showed

After two restores with no rollout between them, the next version had the number of a discarded one. A directory pulled
from the discarded version then removed a colleague's rule.

## Cause

A worker reported only its current version, which the first restore had lowered. The restore ignored the database that it
replaced, and those of the other controllers.

## Fix

A worker keeps the highest version that its disk has held (worker format 3). `cluster restore` reads each database that it
replaces, with its whole log, and the restored controller asks all other nodes before it starts the new history.

## Cost

`cluster restore` copies each replaced database once, because opening it would convert it.

## Test

`any_surviving_disk_keeps_a_version_number_from_reuse` in `tests/cluster/backups.rs`.
