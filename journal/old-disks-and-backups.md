# Several old disks, and backups

## Problem

The [restart gate](restart-gate.md) assumed one old disk. Scripts with more showed two faults.

- Two controllers from a copy passed the gate on the workers' word and overwrote the intact third. A write that all three
  controllers had was never stored on the workers, so the workers knew no better.
- Three controllers from a copy reported version 1 while the workers forwarded version 2, and would reuse its number.

## Options for the first fault

1. After a start, wait for both other controllers. Not built: one lost machine and a power cut would stop the cluster.
2. Always wait for half of the workers. Not built: with most workers dead, nobody could evict them.
3. Wait for the workers for one heartbeat interval, then let all three controllers store the position instead. A controller
   follows no leader that lacks that position. This is the design.

It puts a worker's disk write into every confirmation, that of a `verify` too. With 8 workers on 8 idle cores, the median
wall time of 100 token writes rose from 2.7, 3.2 and 2.9 ms to 4.2, 4.8 and 4.1 ms in three alternating runs. On a machine
that builds had overloaded (load average 55 on 8 cores), it was 12 to 34 ms before and 73 to 227 ms after, though the latter
was a debug build.

## Options for the second

No gate can prevent it, because controllers must be able to start without workers. So the leader compares each node's
position with its own history, and stops serving if it lacks one. Comparing positions by order is not enough, since the new
history soon has a higher term. Each snapshot therefore keeps the last position of recent terms, and a cold start skips a
random number of terms, so that two histories share none.

The first plan was to stop for any missing position. That would turn a case that heals today into an outage: an entry that
was committed but never confirmed may be lost with a single old disk. Such an entry is tolerated if most workers have not
seen it and none forwards by it. Exiting the process was rejected too, because systemd restarts it and nobody reads the error.

Two gaps remain. Until a node that knows better connects, old controllers serve their old state. A write that was confirmed
while most workers were down is lost unnoticed if all three controllers get old disks.

## False reports, and the order of two histories

At first, any controller that lacked a worker's position reported a lost write. A deposed leader and a lagging follower lack
positions too, so a series of elections produced the advice to restore. A delay would only have made that rarer. Now the
controller asks the others, and reports only if a majority lacks the entry. A majority stored it before any worker saw it,
so that cannot happen with intact disks. A leader still stops serving on the first evidence.

The random terms of a cold start put two histories in random order. If the intact controller had the higher term, it deposed
the leader of the old disks and overwrote their entries, so the error lasted for one election, which a test under load missed.
Now it refuses a leader of any other term that lacks its witnessed entry, and the others refuse it their votes if it lacks
an entry that they have applied. Both histories stay on disk for the operator to choose from.

## Backups

A backup is a copy of the controller's tables from one read transaction. A format of its own would need its own migrations,
and could not rescue the database of a surviving controller.

A restore must outrank a history that it has never seen, including an earlier restore of the same file. A fixed jump fails
the second time, so the term and index become the time in nanoseconds. The epoch did too, which JSON parsers round; it now
uses microseconds. People read version numbers, so those do not
jump: the leader reserves the highest one that a worker reports, before it sends that worker anything.

A restore at first resumed the backup's rollouts and accepted its tokens. That deployed a refused rollout and revived revoked
tokens. Whatever the lost history may have ended is now ended: rollouts are refused, and tokens wait for an admin. They wait in
an archive record, because a new field of the state would need a new database format.

redb opens the previous commit if the last one has a wrong checksum, so a restore dropped a confirmed write with no error.
Two-phase commits would prevent that, but add an `fsync` to every write and do not help with existing files. Its repair callback
misses a damaged commit slot. So the restore sets the two-phase flag in its own copy of the file, and a test changes each byte
of the header. A node that starts on such a file needs no check: it has an old disk, which the gate handles.

That last argument made the durability of one node depend on the others, and hid the damage from the operator. Both databases
now commit in two phases, for one more `fsync` in each write, so a damaged last commit is an error. The restore keeps its flag for
the files of 0.6.0 and earlier. It had refused a file whose other commit slot was newer, which two phases make the normal state for
the length of an `fsync`: a test that kills a controller found that within minutes. It now takes the newer of two intact slots.

## Tokens

A lease would have left a follower wrong for up to two seconds. Instead, each check of a named token asks the leader for a
read position, and concurrent checks share a round. Workers must answer with no quorum, so they relay the newest list.
