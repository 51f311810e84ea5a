# `verdict` had another exit status than the rollout

Found by an independent test of 0.5.0.

**Symptom.** A rollout with a base and a policy that does not compile exited with 2, and `verdict` of its ID with 1.

**Cause.** `read_verdict` did not read the record that marks a refusal as bad input.

**Fix.** It reads that record and returns the same error.

**Test.** `verdict_repeats_the_error_of_a_rollout_that_does_not_compile` in `crates/metaroute/tests/cluster/outcomes.rs`.
