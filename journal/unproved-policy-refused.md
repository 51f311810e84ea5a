# A refused rollout named the wrong policy and had no proof

Found by an independent test of 0.5.0. During an `isolate`, `verify` rejected an unsafe edit, but `rollout` stored
`refused` with the name of the deployed policy.

**Cause.** An edit with a base is proved after its merge, and the preconditions refused it before that.

**Fix.** The refusal waits for the proof, and a rejection takes precedence. A rollout with an expected version is proved
when it is submitted. One whose timeout passes before its proof ends still has no properties.

**Test.** `unsafe_edit_is_rejected_even_if_its_rollout_would_be_refused`.
