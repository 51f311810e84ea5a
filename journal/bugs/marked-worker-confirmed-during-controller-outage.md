# A marked worker that started during an outage of the controllers confirmed an old version

Found by an independent test of workers that start without a quorum.

**Symptom.** A worker was killed and marked as stopped. It started while the controllers were down, and was then cut off.
After the next rollout, `audit --node` gave the old version, `is_version_confirmed: true` and exit status 0.

**Cause.** Peers cleared their list of stopped workers when they lost their quorum. They confirmed the worker's version without
[telling it of the mark](marked-worker-blocks-rollouts.md), so it needed no sponsor, and its confirmation never ended.

**Fix.** Peers keep the list. They remove a worker that is confirmed without a sponsor, as it is after an admission. A pause clears the list.

**Cost.** A peer that missed an admission can report an outdated mark to a worker without a quorum. That worker drops its routes for
one failure timeout, and then needs a sponsor for its confirmation.

**Tests.** `peers_without_a_quorum_tell_a_worker_of_its_mark` and its control `a_peer_without_a_quorum_forgets_the_mark_of_an_admitted_worker`
in the simulator.

## Peers that do not know of the mark

**Symptom.** The same, if the peers never heard of the mark, or had restarted or been paused since. A worker that was marked
during a pause had it too.

**Cause.** For a worker with an unmarked disk, a peer's confirmation lasted until the next start or pause.

**Fix.** Until a quorum admits its incarnation, a worker is confirmed only while a chain of sessions connects it to one that was admitted.
Heartbeats carry the length of that chain. It may grow only after a failure timeout without a confirmation, so that a side
without an admitted worker cannot confirm itself.

**Rejected.** Requiring a sponsor of every restarted worker needs no new field. But a sponsored worker drops its routes when it loses its sponsor
and during a rollout, so a registered worker that reaches only its peers would host nothing while a rollout waits for it.

**Cost.** Once every worker of a side has restarted or been paused without a quorum, their reads exit with 1 until it returns.
They keep their routes. The heartbeat changed, so the protocol is `metaroute/9`.

**Tests.** `a_worker_whose_peers_missed_its_mark_confirms_no_old_version`, `a_paused_worker_whose_peers_missed_its_mark_confirms_no_old_version` and
`restarted_workers_are_confirmed_only_while_they_reach_an_admitted_worker` in the simulator, and
`worker_that_starts_without_a_quorum_is_confirmed_only_while_its_peer_runs` on real processes.
