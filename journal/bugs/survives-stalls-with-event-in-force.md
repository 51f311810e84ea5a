# One event made every verdict time out under a failing `survives`

Found by an independent test of the core. With one link down, a rollout on 600 routers was refused at its timeout of 30
s. 0.5.0 took 1 s.

**Cause.** An earlier fix asked whether events are in force for each failure, group and router, and each answer scanned
every link.

**Fix.** It asks once for each batch.

**Test.** `event_does_not_multiply_the_work_of_a_failing_survives_assertion` in `crates/metaroute/tests/failures.rs`. It
compares CPU times, which do not depend on waiting.
