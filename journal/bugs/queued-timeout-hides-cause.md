# The timeout of a queued edit did not name the unreachable worker

Found by an independent check of the fault tests. The refusal said "the merge has not finished", or "rollout ID has not finished".

**Cause.** A refusal named only the current step of its rollout. When the rollout before it times out, an edit is merged again.

**Fix.** Each queued rollout keeps what a batch last waited for, until a version is deployed. Its refusal adds that. A new leader
knows only its own waits.

**Test.** `every_edit_that_times_out_names_the_unreachable_worker`.
