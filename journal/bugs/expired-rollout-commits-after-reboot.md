# A rollout was deployed an hour after its timeout

Found by an independent reading of the [previous fix](fast-clock-reboot-expires-rollouts.md). With `rollout-ages.json` edited to show a
reboot of all controllers and an hour of downtime, a rollout with a timeout of 600 s was deployed in 1 of 14 runs.

**Cause.** Time across a reboot counts once a peer's clock confirms it. Peers were polled once a second, and answered only for rollouts
that they had applied, so a small rollout could commit first. Also, the deadline was checked only in a step that could not commit.

**Fix.** A controller serves its stored ages from its start. A new leader with an uncommitted rollout first fetches the ages of one
peer, and of both if some time is still unconfirmed. The commit checks the deadline. The file is now synced, because a power cut could
lose it on all controllers; no test covers that.

**Cost.** Such a leader starts one request later, or up to `failure_timeout_ms` later if it needs a silent peer's clock. Each
controller makes two more fsyncs for each rollout, which nothing waits for. Time that only one reachable clock measured still does not count.

**Tests.** `a_rollout_that_expired_during_a_reboot_of_all_controllers_is_refused` failed in 3 of 6 runs without the fix.
`a_rollout_is_refused_if_its_last_acknowledgment_is_the_first_input_after_its_timeout` covers the commit, which the simulator now checks in every run.
`a_rollout_is_refused_if_only_one_clock_measured_its_expiry_during_a_reboot` is expected to fail. Its files are those of a controller
that reboots with a fast clock, which must not end a rollout.

**Later.** Requiring two clocks to agree chose the unsafe side: a late deployment is a wrong result, and an early refusal costs a retry.
The greatest estimate now counts, unless a controller kept running and has measured the age. A controller without the file estimates
from the time of the submission.
