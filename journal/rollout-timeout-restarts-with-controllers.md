# A restart of the controllers restarted the timeout of a rollout

Found by an independent test of 0.5.0.

**Symptom.** After a rolling restart, a rollout with `--timeout 25` committed after 36 s.

**Cause.** Each controller kept the ages of rollouts only in memory.

**Fix.** It also writes them to `rollout-ages.json`, with a reading of its own clocks. The next process adds the kernel's
uptime since then, or the wall time after a reboot. The submission time in the log was not used, because it compares the
clocks of two machines. Nor was the remaining time of a retry, because a short join would then refuse the rollout.

**Cost.** One small write without fsync for each rollout, on each controller.

**Test.** `the_timeout_of_a_rollout_continues_while_all_controllers_restart` in
`crates/metaroute/tests/cluster/deadlines.rs`.
