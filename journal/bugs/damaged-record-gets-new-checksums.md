# A damaged record was served, backed up and replicated

Found by an independent test of 0.5.0.

## How it showed

After a bit of an archived verdict was flipped under a running leader, `verdict` printed the altered text. Backups and
followers stored it with valid checksums.

## Cause

redb verifies no page that it reads, and gives a damaged page a new checksum when it rewrites it.

## Fix

Database format 7 has a CRC-32 for each value, log entry and record, which every read verifies. The checksums are in a second
table with the same keys. A checksum inside the value would miss a damaged key, which makes a record look absent, and the
conversion would rewrite the whole archive. A backup takes the state from memory and has no log.

A controller that finds damage hands the leadership to an intact one. Once both others are up with its entries, it renames
its database and restarts with an empty one. Exiting at once was rejected: damage is often found while sending a snapshot
to an empty disk, and the cluster would then lose its quorum.

## Cost

Each write updates a second table, and a start reads the database twice. Damage that 0.5.0 has already copied is not detected.

## Test

`damaged_record_is_not_read_backed_up_or_sent_to_an_empty_disk` in `consensus/tests.rs`, and
`leader_with_a_damaged_record_hands_over_and_replaces_its_database` in `tests/cluster/backups.rs`.
