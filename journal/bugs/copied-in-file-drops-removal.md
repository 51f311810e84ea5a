# A removal from a file that was deployed elsewhere and copied in was ignored (partly open)

Found while recording the base of a pulled directory.

**Symptom.** An author deployed a rule from outside a pulled directory, copied that file in, and corrected the rule. The
rollout kept both forms.

**Cause.** Nothing related the first rollout to the directory, so it counted as a colleague's.

**Fix.** Files that the same token deployed with no base are a possible base, like a draft. A merge or `pull` that depends on
them is refused, and names both ways out.

**Second fix.** A copy usually keeps a part of the other edit. Whatever the token, a policy is ambiguous if it has a new prefix or
`deny` rule that other files deployed, and lacks another of their changes. Equal values, removals and inventory rows do not count:
independent authors produce those, and an independent check of histories requires them to merge.

**Still open.** A copy that keeps no such addition, and any copy of an inventory. Version 1 is `F`, and Bob deploys `F + x`:

| Ada, in her pull of version 1 | her file | right result |
|---|---|---|
| adds `y` | `F + y` | `F + x + y` |
| copies Bob's file over hers, and replaces `x` with `y` | `F + y` | `F + y` |

No command runs between her pull and her rollout, so the record and the history are equal. `cp` keeps the inode, and her last
write sets the times. Any rule therefore treats both alike, and refusing the first would refuse every merge. A mark in pulled
files would not help: Bob's file can be a copy of Ada's.

Refusing every outside rollout of one token was tried: it refused an independent test in which one author deploys an inventory with
`--base-version` and then edits a pulled one, which is the first row with one token. Other tests share the `admin` token between
colleagues. Those cases merge, and the verdict warns. Files of another token merge with no warning, and `pull` never warns.

**Cost.** An author who deploys other files with no base, and then edits a pulled directory without pulling, needs
`pull --base-version` once. Each rollout hashes its files, and a merged one stores them too. The warning costs one more merge.
Two authors who add the same prefix, or one whose edit CI deployed, need that flag too if anything else was deployed meanwhile.

**Tests.** `a_file_that_was_deployed_from_outside_and_copied_in_drops_no_removal` and the four tests after it in
`crates/metaroute/tests/cluster/checkouts/bases.rs`, the last of which is an expected failure.
`a_copy_of_the_files_of_a_colleague_that_keeps_one_of_their_additions_drops_no_removal` has the second fix. The seeded model now deploys
drafts and outside copies, and restores old records.
