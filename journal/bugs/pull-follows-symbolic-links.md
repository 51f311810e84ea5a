# `pull` wrote outside its directory

Suspected by an independent test of 0.5.0.

**Symptom.** `pull` wrote and removed files through symbolic links, reset file modes, synced nothing, and wrote files that
the policy does not use.

**Cause.** It checked only the text of each path, and used the writer for reports.

**Fix.** It resolves each path before it writes anything, and refuses one outside the directory. It replaces files atomically
with their modes, syncs them and their directories, and writes only the files that the root file uses.

**Cost.** A link that leads out of the directory must be replaced with a copy before `pull` can change that file.

**Test.** `a_pull_keeps_modes_and_follows_no_link_out_of_its_directory` in
`crates/metaroute/tests/cluster/checkouts/pulls.rs`.
