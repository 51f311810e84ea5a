# A hidden policy file blocked every `pull`

Found by an independent test of the clients.

**Symptom.** A policy that reads `.cache/list.txt` deployed with no warning. Every `pull` then exited with 2, also into a
new directory, which its message advised.

**Cause.** `pull` writes no hidden file, because the submitter chooses the path. It also refused one that needed no write.

**Fix.** `pull` accepts a hidden file that has the text already, and its message says to save it from `history N`. A verdict
warns of a new hidden path. An independent check found that the text form of `history N` adds a final newline, so the message
names `--json`.

**Options.** Writing the file would let a submitter write into `.git`. Skipping it would make an old copy look like a local
edit. Refusing the rollout would stop repositories that use such a path and never pull.

**Cost.** Each change of such a file must be copied before a `pull`.

**Test.** `a_hidden_file_gets_a_warning_and_a_pull_accepts_a_copy_of_it` in
`crates/metaroute/tests/cluster/checkouts/pulls.rs`.
