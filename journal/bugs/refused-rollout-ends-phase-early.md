# A rollout that timed out left no time for the rest of its phase

Found by an independent test of the command deadlines. No release had it.

**Symptom.** With a worker paused, `inject` of a `rollout` and a `router-crash` reported no convergence, and named the healthy
worker as pending.

**Cause.** The requests of a phase [share one timeout](timeout-restarts-for-each-request.md). The rollout used all of it, so
the events after it had 1 ms.

**Fix.** The timeout starts again after each rollout. A shorter timeout for the rollout would refuse it too early.

**Cost.** A phase can take one more timeout for each of its rollouts.

**Test.** `a_phase_converges_after_its_rollout_times_out` in `crates/metaroute/tests/cluster/deadlines.rs`.
