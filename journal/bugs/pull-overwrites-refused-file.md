# `pull` overwrote a file that was never deployed

Found by an independent test of pulled directories.

**Symptom.** A rollout with a new prefix file was refused, and its author stopped using the file. A colleague deployed
another file with that name, and `pull` replaced the only copy. 0.5.0 reported a conflict.

**Cause.** A rollout records the hash of a new file before it is sent, and `pull` took any recorded hash for a deployed
text.

**Fix.** A refusal removes the hashes that its rollout added. A rollout can also end with no verdict, so `pull` copies an
unused file to `NAME.orig` before it replaces it.

**Cost.** None.

**Test.** `a_pull_keeps_a_file_whose_rollout_never_committed` in `crates/metaroute/tests/cluster/checkouts/`.
