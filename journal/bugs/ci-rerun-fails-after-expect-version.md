# A CI job failed after one run with `--expect-version`

Found by an independent test of the clients and connectors.

**Symptom.** Every rerun of the commit's job exited with 2: "request_id was already used for a different change".

**Cause.** The base and the overrides are part of a request, but the script's request ID did not depend on them.

**Fix.** The ID ends in a hash of those options, if there are any. Printing the stored verdict instead was rejected, because that would
also report `deployed` for files that differ from the deployed ones.

**Cost.** The first rerun without the options deploys the same files as one more version.

**Test.** `a_job_deploys_its_commit_after_a_reset_and_after_a_run_with_other_options` in `crates/metaroute/tests/cluster/workflow.rs`.
