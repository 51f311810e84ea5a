# A removal from a file that was deployed elsewhere and copied in was ignored (partly open)

Found while recording the base of a pulled directory.

**Symptom.** An author deployed a rule from outside a pulled directory, copied that file in, and corrected the rule. The
rollout kept both forms.

**Cause.** Nothing related the first rollout to the directory, so it counted as a colleague's.

**Fix.** Files that the same token deployed with no base are a possible base, like a draft. A merge or `pull` that depends on
them is refused, and names both ways out.

**Still open.** A directory that had an edit and undid it has the same bytes as one that never had it, so only the token can
tell them apart. Refusing every outside rollout of one token was tried: it refused an independent test in which one author
deploys an edit with `--base-version` and another from a pulled directory. Other tests share the `admin` token between
colleagues. Those cases merge, and the verdict warns. Files of another token merge with no warning, and `pull` never warns.

**Cost.** An author who deploys other files with no base, and then edits a pulled directory without pulling, needs
`pull --base-version` once. Each rollout hashes its files, and a merged one stores them too. The warning costs one more merge.

**Tests.** `a_file_that_was_deployed_from_outside_and_copied_in_drops_no_removal` and the four tests after it in
`crates/metaroute/tests/cluster/checkouts/bases.rs`, the last of which is an expected failure. The seeded model now deploys
drafts and outside copies, and restores old records.
