# A repeated rollout ignored its own timeout

Found by an independent test of 0.5.0.

**Symptom.** `rollout --request-id ID --timeout 2` joined a rollout with a timeout of 40 s, and returned after 40 s.

**Cause.** The leader answered a join only with a verdict, and the client had no deadline of its own.

**Fix.** The [deadline of the command](stalled-disk-ignores-timeout.md) ends it with exit status 3. The rollout keeps the
timeout of its first request: a short wait for a rollout must not refuse it.

**Test.** `a_joined_rollout_ends_at_its_own_timeout` in `crates/metaroute/tests/cluster/deadlines.rs`.
