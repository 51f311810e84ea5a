# An outage was recorded as a convergence time

Found by an independent test of 0.5.0. With all workers down for 45 s, the next convergence took 45 s.

**Cause.** The leader measured from the last quiescent state, and a network without workers is never quiescent.

**Fix.** The measurement starts again while no worker serves or recovers.

**Test.** In `crates/api/web/test/causes.test.js`: "an outage of every worker is no convergence time".
