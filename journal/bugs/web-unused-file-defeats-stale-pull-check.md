# An unedited old pull was reported as deployed

Found by an independent test of the clients and connectors.

**Symptom.** The web editor left an unused file in a version. A rollout of an unedited pull of it, after a later version, said
`deployed` and kept the later policy.

**Cause.** `pull` omits unused files, and the missing file counted as an edit.

**Fix.** Files that equal the used files of their base have no edit.

**Test.** `an_unedited_pull_of_a_version_with_an_unused_file_and_an_empty_rollback_are_refused` in `crates/metaroute/tests/cluster/merges.rs`.
