# A retry of stored assertions was validated again

Found by an independent test of 0.5.0. After an inventory change, the retry of an applied `PUT /v1/assertions` could get
400.

**Cause.** The text was validated before the request ID was looked up.

**Fix.** A request whose ID is recorded skips the validation. Other content under that ID is still refused.

**Test.** `a_retry_of_stored_assertions_succeeds_after_they_became_invalid` in
`crates/metaroute/tests/cluster/admin_requests.rs`.
