# The page briefly showed an old route under a new status

Found by the project's browser tests, on a busy machine.

**Symptom.** The header said `incomplete`, while Routes still showed a path through the dead worker's router.

**Cause.** The page replaced the lookup only after it had fetched the regions of the new state.

**Fix.** It removes the lookup when it shows the status.

**Test.** "a path through a dead worker's routers is not shown as routed" in `crates/api/web/test/changes.test.js`. Without the fix, it
fails only if that fetch is slow.
