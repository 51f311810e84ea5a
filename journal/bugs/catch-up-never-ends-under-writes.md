# A controller could need one snapshot after another

Found by an independent test of 0.5.0, by reading.

**Cause.** The leader compacted its log every 128 entries, also while it sent a snapshot. If the transfer took longer than that, the
entries after the snapshot were gone when it ended, and the next transfer began.

**Fix.** The leader keeps the entries that a follower lacks while that follower answers.

**Cost.** Up to 384 MiB more log in the leader's memory, for three of the largest policies. A transfer still has the whole archive: sending only the missing records
would be faster, and was not tried.

**Test.** `leader_keeps_the_entries_that_a_running_follower_lacks` and `leader_keeps_the_largest_policy_for_a_running_follower`.
