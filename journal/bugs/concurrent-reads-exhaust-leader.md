# Concurrent reads exhausted the leader's memory

Found by an independent test of 0.5.0. 70 pulls of a policy of 61 MiB took over 3 GiB, and so did 16 large reads of
routes.

**Cause.** Only request bodies had a budget.

**Fix.** `server/response_limits.rs` limits the requests that decode versions, the routes being read, and the bytes not
yet sent. The last permit belongs to the buffer and not to the body, because hyper drops a body once it has queued its
bytes. A connection that accepts nothing for 30 s is closed, so that it cannot keep the budget.

**Cost.** Three reads of versions run at a time, and others get 429 after 5 s. A read of routes for over 4 prefixes
first reads the status, for the number of routers.

**Test.** `unsent_responses_are_limited` in `crates/api/tests/http.rs`.
