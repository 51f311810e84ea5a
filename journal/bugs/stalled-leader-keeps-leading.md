# A leader whose disk stalled did not hand over

Found by an independent test of operations. Its followers committed the writes, and it led for as long as the stall lasted.

**Cause.** Heartbeats need no write, and nothing measured the writes.

**Fix.** Each controller reports whether its current write has stalled, or one has ended recently. While the leader reports a stall, the
others make empty writes, because an idle disk shows nothing. The leader hands over only if both of their disks work: it cannot store a vote,
so the election needs both. A stall of two or three disks therefore starts no election.

Exiting was rejected, because a long fsync on all machines would stop the whole cluster.

**Cost.** One more field in the controllers' reports. An fsync of over 6 s on the leader alone causes an election.

**Tests.** `leader_with_a_stalled_disk_hands_over`, which blocks the fsync of a real process, and `consensus/tests/stalled_disks.rs`.
