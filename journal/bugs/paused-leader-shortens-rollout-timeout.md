# A pause of the leader's thread could shorten the timeout of a rollout

Found by reading, in an independent check of [an earlier fix](new-leader-misses-rollout-age.md). Three runs of 100 s with random
pauses of a real leader did not show it.

**Cause.** A step read the time, later read the rollout's age, and kept the earliest deadline of all steps. A pause between
the two readings thus moved the deadline forward by its length, permanently.

**Fix.** Each step computes the deadline anew. It has passed only if the measured age has reached the timeout.

**Test.** `pause_within_a_step_does_not_shorten_the_timeout` in `crates/controller/src/leader/rollouts/tests.rs`.
