# The CI script could not deploy other files at the same commit

Found by an independent test of the clients.

**Symptom.** After a commit was deployed, `deploy/ci/roll-out policy.mr --network DIR` exited with 2 on every run:
`request_id was already used for a different change`. `--message` as an option always exited with 2.

**Cause.** The request ID depends on the commit and the overrides, but a job can generate files. The script always added
its own `--message`.

**Fix.** If the cluster answers that the attempt to join had other content, the script makes the next attempt. A digest of
the inventory would miss generated prefix lists. The commit's subject is only the default message.

An independent check found that the first version, which kept the standard error in a temporary file, exited with 1 if
`$TMPDIR` was unusable. It now needs no file, and the jobs of the tests run with such a `$TMPDIR`.

**Cost.** A rerun that joins an attempt prints its output at the end.

**Test.** `a_job_deploys_other_generated_files_at_the_same_commit_with_its_message` in
`crates/metaroute/tests/cluster/workflow.rs`.
