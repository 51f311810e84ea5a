# A rerun of the CI job repeated the stored refusal

Found by an independent test of 0.5.0.

**Symptom.** With `--cluster` as an option, every rerun of `deploy/ci/roll-out` got the refusal of attempt 1.

**Cause.** The script passed its options only to `rollout`. `verdict` then exited with 2, which also means an unused ID.

**Fix.** It passes `--cluster`, `--token-file` and `--timeout` to both.

**Test.** `a_rerun_retries_a_refusal_and_joins_a_deployment` in `crates/metaroute/tests/cluster/workflow.rs`.
