# Workers that were all stopped cleanly host no routes without a quorum

Found by a review of the stated exceptions. **Open.** All workers got SIGTERM, and then started while the controllers were down.
After 90 s, `audit --node` still exited with 3: "the worker is recovering and has no routes yet". After SIGKILL they converge,
and report `is_version_confirmed: false`, as promised.

**Cause.** Rollouts skip a stopped worker, so `select_sponsor_depth` lets it host routes only with a quorum or a sponsor. If every
disk on one side is marked as stopped, there is no sponsor.

**Possible fix, not tried.** Such a worker could host the newest manifest of its side as unconfirmed, and recover as soon as it
hears a confirmed peer. The absence of a sponsor is not enough: sponsors withdraw during a rollout, and a worker that hosted routes
then would [block it](marked-worker-blocks-rollouts.md). A side whose disks are all empty has no policy to run.

**Test.** `workers_that_were_all_stopped_cleanly_converge_without_a_quorum`, which is expected to fail.
