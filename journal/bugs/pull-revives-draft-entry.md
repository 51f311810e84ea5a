# `pull` restored an entry that a draft had deployed

Found by an independent test of pulled directories.

**Symptom.** A draft deployed a new entry of the pulled list.txt. Its author removed the entry, and `pull` restored it, as
in 0.5.0.

**Cause.** `pull` assumed that files which equal their base never had the edit of a draft, but a draft can use those files.

**Fix.** `pull` reports an ambiguous base if a file was written since the last pull: see
[pull-restores-undone-edit.md](pull-restores-undone-edit.md). The first fix compared only the files that a draft shared.

**Cost.** None.

**Test.** `a_pull_revives_no_entry_that_a_draft_deployed_from_a_pulled_file` in `crates/metaroute/tests/cluster/checkouts/`.
