# A deployed rollout exited with 2

Found by an independent test of 0.5.0.

**Symptom.** `rollout >/dev/full` deployed the version and exited with 2, which means bad input.

**Cause.** The error of writing the report replaced the exit status.

**Fix.** After a change has taken effect, that error is a warning that names the outcome. This also covers `--markdown`,
`inject`, `assertions` and the changes of workers.

**Test.** `a_change_succeeds_even_if_its_report_cannot_be_written` in `crates/metaroute/tests/cluster/outcomes.rs`.
