# A panic in one request ended the node

**Found by** an independent test of 0.5.0, through [a removed symbol](removed-symbol-crashes-workers.md).

**Symptom.** One `verify` that panicked stopped every worker, and with them every router.

**Cause.** A worker caught the panics of jobs, but a node's panic hook aborts the process before any unwinding. The leader's merge,
proof and judgment had no handler at all. Nor had the prepared table, which every worker builds before the verdict is known.

**Fix.** `catch_panic` marks its thread, the pools of jobs, routing and the compiler mark theirs, and the hook only logs a panic of a
marked thread. The request fails with the panic's message. The compiler's caches are cleared, and a worker replaces its executor:
clearing it would let a running job refill it from a faulty entry. A prepared table that panics is dropped, and `status` shows why.

Exempting every pool thread was rejected: a panic that is passed to another thread calls no hook, so that thread would die unnoticed.
A controller does exempt the global pool, which parses inventories, and so watches the leader's thread, the only long-lived user
of that pool. The first fix missed that pool and the plan of a rollout's dry run, which each new leader would have repeated.
A panic in the active table still aborts its worker: it belongs to no request, and the routes can no longer be trusted.

**Cost.** The verdict after a panic converges its base from empty tables.

**Tests.** `panic_on_any_thread_of_a_job_fails_that_job_and_discards_the_caches` and
`panic_in_the_prepared_table_leaves_the_active_one` in `crates/worker`, and `panic_fails_only_its_computation` in `crates/api`.
`panic_in_the_global_pool_fails_only_its_computation` is in `crates/policy`, and
`panic_in_the_plan_of_a_dry_run_fails_only_its_rollout` in `crates/controller`.

No known input panics, so a patched binary with a panic in a job, in the plan and in the global pool ran as five processes. The
affected `verify`, `diff`, `sweep` and `rollout` commands failed with the message, no process ended, and a later rollout deployed and
passed its audit.
