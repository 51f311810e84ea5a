# A follower lost an early error of the leader

Found by an independent test of 0.5.0. A forbidden rollout of 16 MB often got 503 or a connection reset instead of 403.

**Cause.** A node answered and closed the connection with the body unread, which resets it.

**Fix.** Every node reads and discards the rest of an unread body, for up to 30 s (`server/unread_body.rs`). Checking
the right on the follower was not built: it would cover neither the other early errors nor the resets.

**Test.** `early_error_reaches_a_client_that_sends_its_whole_body_first` in `crates/api/tests/http.rs`.
