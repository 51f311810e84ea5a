# Three old disks lost a write that a running worker had seen

Found by an independent test of 0.5.0.

## How it showed

Assertions were stored while two of three workers were down. With old disks on all controllers, `assertions show` printed
nothing and exited with 0.

## Cause

An entry that most workers had not seen counted as never confirmed. But three controllers can confirm a write without workers.

## Fix

The exception is gone: the leader stops serving if any node has seen any entry that it lacks. Telling the workers which
entries were confirmed was not built, because a worker can be cut off between the entry and that message.

The test still failed after that. A worker that met its peers before the leader adopted their list of API tokens, and its
position replaced the evidence. The worker now also keeps and reports the position that a peer replaced.

## Cost

One old disk can now stop the cluster over a write that was never confirmed. That needs the other controller with the entry
to be down, and every worker that saw it to be unreachable during the next election. A restore of the leader's database
then loses nothing.

## Test

`three_old_controllers_serve_nothing_if_one_worker_has_seen_a_later_write` in `tests/cluster/backups.rs`.
