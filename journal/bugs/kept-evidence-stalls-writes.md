# Evidence against an abandoned restore made every write wait for the leader's disk

Found by an independent check of the storage fixes. Once two controllers had confirmed a write before the third started, a stalled
disk of the leader failed every later write, although both followers were up.

**Cause.** A write waited for an fsync whenever such evidence existed, and it now stays after the third controller returns.

**Fix.** A write waits only for evidence that is not durable yet.

**Test.** The final fix of [abandoned-restore-returns-with-old-disk](abandoned-restore-returns-with-old-disk.md) removed that
evidence, and with it the wait. `write_needs_no_fsync_of_the_leader` in `tests/cluster/disk_faults.rs` writes during such a stall.
