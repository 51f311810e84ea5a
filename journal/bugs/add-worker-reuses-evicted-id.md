# `cluster add-worker` chose an evicted ID

Found by an independent test of 0.5.0.

**Symptom.** After an eviction through the API, every `cluster add-worker` exited with 2: "worker-1 was evicted".

**Cause.** It took any local worker that is not a member for an interrupted addition.

**Fix.** `Status` has `evicted_workers`. The command skips those, and numbers a new worker above all members and evicted
workers.

**Test.** `add_worker_skips_an_id_that_was_evicted_through_the_api` in `crates/metaroute/tests/cluster/membership.rs`.
