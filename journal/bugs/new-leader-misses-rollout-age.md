# A leader that was elected just after its restart restarted the timeout of a rollout

Found by CI. `the_timeout_of_a_rollout_continues_while_all_controllers_restart` failed once: a rollout whose 15 s had
passed was refused 16 s after the restart.

**Cause.** A leader copied the ages of the rollouts once, at its election. Another task adds a stored age to that table
when the rollout appears in the applied state, and after a restart the same entry starts both. An age that a peer
reported after the election was ignored too.

**Fix.** The leader asks for the age at every step, and only ever shortens a deadline. The lookup also reads the ages of
the previous process, which are loaded before any task starts. The cost is two map lookups for each rollout and step.

**Test.** `age_that_is_learned_after_the_election_counts_toward_the_timeout` in
`crates/controller/src/leader/rollouts/tests.rs`. The test that failed is unchanged.
