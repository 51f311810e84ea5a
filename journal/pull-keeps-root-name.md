# `pull` keeps the old name of the root file (open)

Found while fixing the merge of a renamed root file.

**Symptom.** After a colleague renames the root file, `pull` updates the local file under its old name, and the next rollout
restores that name. No rule changes.

**Cause.** The record has one name for the local file and for the root of the submission.

**Options, not implemented.** Renaming the local file breaks scripts after any rollout of a draft, and can collide with that
draft. Submitting under the deployed name makes errors and conflicts name a file that the author does not have.

**Test.** `a_rollout_after_a_pull_keeps_the_new_name_of_the_root`, an expected failure.
