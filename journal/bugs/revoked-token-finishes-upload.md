# A revoked token finished its upload and deployed

Found by an independent test of 0.5.0. The body of a rollout arrived 10 s after its token was revoked.

**Cause.** The token was checked once, before the body was read.

**Fix.** It is checked again after the body is parsed, and when a write is passed to the leader's queue. The leader has
applied every confirmed revocation, so neither check needs a quorum.

**Test.** `token_that_is_revoked_during_an_upload_is_refused` in `crates/api/tests/http.rs`.
