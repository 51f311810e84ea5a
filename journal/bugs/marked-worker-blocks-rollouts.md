# A `stopped` worker blocked every rollout

Found by an independent test of 0.5.0.

**Symptom.** After `cluster mark-stopped`, the worker returned and reached its peers but no controller. Every rollout was
refused, naming only the healthy workers.

**Cause.** The mark is in the log, not on the disk of the worker. So it hosted routes without a sponsor, never got the
proposal, and the prepared tables of its peers waited for it.

**Fix.** Directives list the stopped workers, and a peer with a quorum tells such a worker in its heartbeats. That worker
forgets its admission, on disk too, and needs a sponsor, which a rollout suspends. Closing its sessions instead would have
left it serving an old version as confirmed.

**Cost.** New fields in directives and heartbeats. A marked worker that is running drops its routes for one failure timeout.

**Test.** `a_rollout_skips_a_marked_worker_that_reaches_only_its_peers` in
`crates/simulator/src/cluster_tests/partitions.rs`.
