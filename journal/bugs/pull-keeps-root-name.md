# A rollout after `pull` restored the old name of the root file

Found while fixing the merge of a renamed root file.

**Symptom.** After a colleague renamed the root file, `pull` updated the local file under its old name, and the next rollout
restored that name. In the colleague's directory, `pull` wrote the old file again.

**Cause.** The name of the submitted file always became the deployed name.

**Fix.** While the pulled root file exists, a request from its directory has `keeps_root_name`, so a draft renames nothing
either. If that file is gone and one with the deployed name is beside it, `pull` takes that as the root. The test also showed
that an error in a merged policy named the deployed file; it now names the author's.

**Rejected.** Renaming the local file: any rollout of `hotfix.mr` would break the scripts of every pulled directory.

**Cost.** One optional API field. The history shows a draft under the name of the root file.

**Test.** `a_rollout_after_a_pull_keeps_the_new_name_of_the_root`.
