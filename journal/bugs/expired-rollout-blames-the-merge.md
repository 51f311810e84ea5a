# A rollout that expired during an outage blamed its merge

- **Found by** an independent test of the cluster.
- **Symptom.** After an outage of all controllers, a rollout whose timeout had passed meanwhile was refused with "the merge has not finished".
- **Cause.** The reason named the step of the new leader, which had only just started its attempt.
- **Fix.** If the deadline is not after the start of the attempt, `Attempt::check_deadline` says that the timeout passed before this leader took the rollout.
- **Cost.** None. What the previous leader waited for is not replicated, so the reason cannot name it.
- **Test.** `a_rollout_that_expired_during_a_reboot_of_all_controllers_is_refused` in `tests/cluster/deadlines.rs`.
