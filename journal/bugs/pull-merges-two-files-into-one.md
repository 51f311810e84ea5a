# `pull` wrote two files to one path

Found by an independent test of 0.5.0.

**Symptom.** A policy read `blocked.txt` and `../policy/blocked.txt`. `pull` wrote one file, and the next rollout lost a
list.

**Cause.** `pull` named the directory of the root file `policy`, and did not compare the texts of two names with one path.

**Fix.** It chooses a directory name that keeps the paths distinct. In an existing directory, two texts for one path are an
error.

**Test.** `two_files_never_get_one_path` in `crates/metaroute/tests/cluster/checkouts/pulls.rs`.
