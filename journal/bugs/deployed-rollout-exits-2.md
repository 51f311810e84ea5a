# A deployed rollout exited with 2

Found by an independent test of 0.5.0.

**Symptom.** `rollout >/dev/full` deployed the version and exited with 2, which means bad input.

**Cause.** The error of writing the report replaced the exit status.

**Fix.** After a change has taken effect, that error is a warning that names the outcome. This also covers `--markdown`,
`inject`, `assertions` and the changes of workers.
`token revoke` and `confirm` do the same. `token create` exits with 3, because its secret is lost.

**Test.** `a_change_whose_report_cannot_be_written_is_not_bad_input` in `crates/metaroute/tests/cluster/outcomes.rs`.
