# A marked worker that started during an outage of the controllers confirmed an old version

Found by an independent test of workers that start without a quorum.

**Symptom.** A worker was killed and marked as stopped. It started while the controllers were down, and was then cut off.
After the next rollout, `audit --node` gave the old version, `is_version_confirmed: true` and exit status 0.

**Cause.** Peers cleared their list of stopped workers when they lost their quorum. They confirmed the worker's version without
[telling it of the mark](marked-worker-blocks-rollouts.md), so it needed no sponsor, and its confirmation never ended.

**Fix.** Peers keep the list. They remove a worker that is confirmed without a sponsor, as it is after an admission. A pause clears the list.

**Still open.** Peers that never heard of the mark, or have restarted or been paused since, cannot report it. Every restarted worker
could need a sponsor until a quorum admits it, but the brief lets a confirmed peer end the unconfirmed state, and a rolling restart
without a quorum would then leave no worker confirmed. That was not tried.

**Cost.** A peer that missed an admission can report an outdated mark to a worker without a quorum. That worker drops its routes for
one failure timeout, and then needs a sponsor for its confirmation.

**Tests.** `peers_without_a_quorum_tell_a_worker_of_its_mark` and its control `a_peer_without_a_quorum_forgets_the_mark_of_an_admitted_worker`
in the simulator. `a_worker_whose_peers_missed_its_mark_confirms_no_old_version` is expected to fail.
