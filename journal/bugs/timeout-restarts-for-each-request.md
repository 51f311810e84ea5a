# Each request of a command had the whole timeout

Found by an independent test of 0.5.0.

**Symptom.** `inject` and `assertions set` with `--timeout 20` ended after 35 s.

**Cause.** The client started a timer for each request, and these commands send two.

**Fix.** All clients of a command share one `CommandTimer`. `inject` restarts it for each phase and after each rollout. The separate bookkeeping of
`routes` and `cluster add-worker` is deleted.

**Test.** `the_requests_of_a_command_share_its_timeout` in `crates/metaroute/tests/cluster/deadlines.rs`.
