# Workers that were all stopped cleanly hosted no routes without a quorum

Found by a review of the stated exceptions. All workers got SIGTERM, and then started while the controllers were down.
After 90 s, `audit --node` still exited with 3: "the worker is recovering and has no routes yet". After SIGKILL they converged.

**Cause.** Rollouts skip a stopped worker, so `select_sponsor_depth` let it host routes only with a quorum or a sponsor. If every
disk on one side is marked as stopped, there is no sponsor.

**Fix.** Without a sponsor, it hosts the newest manifest of its side, confirms no version and sponsors nobody. It keeps its routes when
a sponsor with the same manifest or a quorum appears. It drops them beside a confirmed peer that offers no sponsorship: sponsors
withdraw during a rollout, and a worker that hosted routes then would [block it](marked-worker-blocks-rollouts.md).

**Cost.** An isolated stopped worker may now forward by an old version. Its reads say `is_version_confirmed: false` and exit with 1.
The simulator's check of P4 accepts exactly that case, and its check of each side now requires routes from every worker with a manifest.

**Tests.** `workers_that_were_all_stopped_cleanly_converge_without_a_quorum`,
`stopped_workers_without_a_quorum_converge_on_their_newest_manifest` and
`a_stopped_worker_that_started_alone_blocks_no_rollout_when_it_reaches_its_peers` in the simulator.
