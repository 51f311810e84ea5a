# Large commands in the log

## Problem

The first rollout of a network with a million prefixes was one log entry with the inventory and the policy. The controllers
lost their leader while they replicated it, the client submitted it again, and version 1 was never deployed.

The first guess was a timeout in replication, but that timeout already grew with the request. Reading the code showed three
other ways in which a large entry stopped the heartbeats. Their shares were not measured separately.

- The two runtime threads copied the whole entry to encode and decode it, and likewise the state of a snapshot.
- Applying the entry hashed its blobs under a lock that those threads take for every worker status.
- A follower answered a heartbeat only once all earlier entries were on its disk, and the leader sends one at a time.

## Options

1. Longer election timeouts. Not built: every failover would be slower, and a larger input would fail again.
2. Staging blobs in the replicated state. Not built: it changes the stored encoding, and bounds only commands with blobs.
3. Splitting any command over 1 MiB into consecutive entries, below the state machine. This is the design.

The last fragment applies the command, and any other entry in between discards it, so a change of leader needs no cleanup.
A snapshot ends before the first fragment of an incomplete command. Its format is therefore unchanged, and a restart reads
the fragments from the log. A fragment is a proposal with a reserved term, which leaves older entries readable.

Fragments alone are not enough, because the snapshot that follows is one long write on every controller. A follower now
answers a heartbeat without the disk if the answer only repeats what it has acknowledged to the same leader. Commands are
decoded outside the lock, and a snapshot's state is sent in parts of 1 MiB.

The leader also encrypts the inventory once for each worker, which ran on the same two threads as the heartbeats. Raft and
the connections between controllers now have a runtime of their own.

## Result

A cluster with one worker got a 62 MB network and a 12 MB policy, mostly comments, on 8 cores with a load average near 100.
Before, in one run, the leader lost its quorum once and peaked at 747 MiB. After, in two runs, it kept its quorum and peaked
at 525 and 538 MiB. The loop of elections was seen only with 128 workers, and that run was not repeated.
