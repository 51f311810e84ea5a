# A restart of the controllers restarted the timeout of a rollout

Found by an independent test of 0.5.0.

**Symptom.** After a rolling restart, a rollout with `--timeout 25` committed after 36 s.

**Cause.** Each controller kept the ages of rollouts only in memory.

**Fix.** It also writes them to `rollout-ages.json`, with a reading of its own clocks. The next process adds the kernel's
uptime since then, or the wall time after a reboot. The submission time in the log was not used, because it compares the
clocks of two machines. Nor was the remaining time of a retry, because a short join would then refuse the rollout.
A controller that was down at the submission has no entry in its file, so controllers also copy greater ages from each other.

**Cost.** On each controller, one small write with fsync for each rollout, and a request to each peer every second while
a rollout is in progress.

**Tests.** `the_file_of_the_ages_gets_its_name_only_after_its_fsync`, `a_controller_that_missed_a_submission_adopts_its_age` and
`the_timeout_of_a_rollout_continues_while_all_controllers_restart` in
`crates/metaroute/tests/cluster/deadlines.rs`.
