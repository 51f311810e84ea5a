# `routes` succeeded with no rows while only a standby worker was up

Found by an independent test of 0.5.0.

**Symptom.** With every host of a router down, `routes` exited with 0 and printed no route.

**Cause.** The leader and `require_members` tested whether any worker answers, not whether one of them hosts a router.

**Fix.** Both consult the placement. This also makes `audit --partial` fail in that state.

**Test.** `reads_fail_while_only_standby_workers_are_up` in `crates/metaroute/tests/cluster/membership.rs`.
