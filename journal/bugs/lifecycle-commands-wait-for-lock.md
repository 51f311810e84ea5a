# `cluster up` waited without limit for the cluster directory

Found while adding the deadline of commands. So did `init`, `set-host` and `restore`. `down` takes no lock.
An independent test of operations found that `add-worker` held the lock while it waited for the controllers that `up` would start.

**Cause.** Only `add-worker` and `evict` used the lock with a timeout.

**Fix.** The lock without one is deleted. `up` uses its `--timeout`, and the other commands 90 s. `add-worker` waits for a
leader before it takes the lock.

**Test.** `up_waits_for_the_cluster_directory_only_until_its_timeout` and
`add_worker_waits_for_a_leader_before_it_locks_the_cluster_directory`.
