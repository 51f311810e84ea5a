# `cluster up` waited without limit for the cluster directory

Found while adding the deadline of commands. So did `init`, `set-host` and `restore`. `down` takes no lock.

**Cause.** Only `add-worker` and `evict` used the lock with a timeout.

**Fix.** The lock without one is deleted. `up` uses its `--timeout`, and the other commands 90 s.

**Test.** `up_waits_for_the_cluster_directory_only_until_its_timeout`.
