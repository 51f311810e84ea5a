# A restore forgets a worker that was added after the backup

Found by an independent test of operations. If that worker is cut off, later rollouts deploy while it keeps a discarded version and
calls it confirmed.

**Cause.** A restore takes only counters from the superseded history, not its members.

**Fix.** The restored controller takes the members of the newest manifest among the replaced databases, the other controllers and the
workers that answer. It adds those that the backup lacks, and moves routers to them. The union of all manifests was rejected, because
an old disk would revive an evicted worker. So was `cluster.toml`, which also lists workers that were never added.

**Cost.** One more message in the protocol. If only workers know the added one and the controller's `cluster.toml` lacks it, `status` has no
`api_url` for it until `cluster add-worker` is repeated.

**Limit.** If every node that knows the worker is lost or unreachable, the restored controller receives the same messages as if the worker
had never been added. A version number that only that worker has is then used again.
`version_number_of_a_worker_that_no_other_disk_lists_is_not_reused` is the expected failure.

**Test.** `worker_that_was_added_after_the_backup_is_listed_after_the_restore`, with each of the three sources alone.
