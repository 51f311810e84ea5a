# `pull` restored an edit that was exactly undone

Found by an independent test of pulled directories.

**Symptom.** An edit was deployed from a draft, a copy or a read-only directory, and then undone in the pulled files. `pull`
restored it and exited with 0.

**Cause.** `pull` assumed that files which equal their recorded base never had another edit.

**Fix.** It assumes that only if the files were not written since: the record has a hash of their inodes and change times.
Otherwise it refuses, and names both bases. The hash selects no base, and no two clocks are compared, so a wrong guess costs
only a refusal. Always refusing was rejected: every `pull` after a draft would need a flag.

**Cost.** After such a rollout, `pull` in an unedited copy needs `--base-version`. `pull` syncs its record once more.

**Test.** `a_pull_keeps_the_exact_reversal_of_an_edit_that_the_record_does_not_list`.
