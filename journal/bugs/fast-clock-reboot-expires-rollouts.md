# One fast clock expired every pending rollout

Found by an independent test of operations. After a reboot of the controllers, one with its clock 1 h ahead, a rollout
with a timeout of 600 s was refused after 11 s.

**Cause.** A controller measured the time across a reboot on its wall clock, and its peers adopted the greatest age.

**Fix.** That time is kept apart, and counts up to the lesser value of two controllers. Ignoring it would let a rollout
commit hours late after a power cut. The uptime is no bound either, because a data directory can move to another
machine. The cost is one request between two controllers before an expired rollout is refused.

**Test.** `time_across_a_reboot_counts_as_far_as_two_clocks_agree` in `crates/controller/src/process/rollout_ages.rs`.
