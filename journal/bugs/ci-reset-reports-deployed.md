# After a reset of main, the CI job reported an old deployment

Found by an independent test of the clients and connectors.

**Symptom.** Main was reset to an earlier commit. `deploy/ci/roll-out` printed that commit's old `deployed` verdict, and the later
commit stayed in force.

**Cause.** The script joined any attempt of the commit that was not refused.

**Fix.** It joins an attempt only if that is its newest rollout, queued or committed. Requiring the newest version of any author was
rejected: a rerun would then fail after any direct change, or try to undo a rollback.

**Cost.** A rerun reads the status and the history.

**Test.** `a_job_deploys_its_commit_after_a_reset_and_after_a_run_with_other_options` in `crates/metaroute/tests/cluster/workflow.rs`.
