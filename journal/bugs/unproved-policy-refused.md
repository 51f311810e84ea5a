# A refused rollout named the wrong policy and had no proof

Found by an independent test of 0.5.0. During an `isolate`, `verify` rejected an unsafe edit, but `rollout` stored
`refused` with the name of the deployed policy.

**Cause.** An edit with a base is proved after its merge, and the preconditions refused it before that.

**Fix.** The refusal waits for the proof, and a rejection takes precedence. A rollout with an expected version is proved
when it is submitted.

The same test's history checker found a second path: a timeout before the proof, as behind a slow rollout, or after a proof on a
queued parent that never committed. That refusal now takes the same steps, but waits at most 2 s, so that the command ends on time.
The name is read from the submitted root file, so `status` shows the right one too.

**Limit.** A proof that outlasts the timeout and those 2 s leaves the properties [`unknown`](timeout-refusal-lacks-properties.md). Proving every edit at its
submission would only move that wait, and would prove each merged edit twice.

**Test.** `unsafe_edit_is_rejected_even_if_its_rollout_would_be_refused` and
`an_edit_that_times_out_before_its_merge_is_still_proved`.
