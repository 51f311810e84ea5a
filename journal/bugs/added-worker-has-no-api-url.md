# `status` had no `api_url` for an added worker

Found by an independent test of operations. A moved worker had its old one.

**Cause.** The leader took it from the `cluster.toml` that it read when it started.

**Fix.** It uses the stored record of the worker.

**Test.** `a_worker_is_added_only_at_an_address_at_which_it_answers` in
`crates/metaroute/tests/cluster/admin_requests.rs`.
