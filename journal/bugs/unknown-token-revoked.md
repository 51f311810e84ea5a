# Revoking an unknown token succeeded

Found by an independent test of 0.5.0. Through the API, a misspelt name left the real token valid. A named token with
the admin token's hash was accepted too, and would have kept the right `admin` after its revocation.

**Cause.** Only the command line checked the name, and the check for equal secrets covered only named tokens.

**Fix.** The leader refuses both. A retry with the same request ID still succeeds.

The fault harness revokes a token again, under a new request ID, after a timeout. It now accepts the refusal only in that
case, and counts it as the confirmation of the revocation.

**Test.** `an_unknown_token_is_not_revoked_and_the_admin_secret_is_not_registered` in
`crates/metaroute/tests/cluster/admin_requests.rs`.
