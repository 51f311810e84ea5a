# A moved branch took the routes of a colleague's edit

Found by a review of the merge, and by an independent test of it. Bob added a prefix to `preferred`. Ada moved the branch for
`drained`, which covers it, above that for `preferred`. The edits merged, and Bob's had no effect.

**Cause.** The search for shadowed edits matched branches by their condition, so a moved branch gained no routes. Only an edit
within the text of a moved branch was refused, by the final check of the merged file.

**Fix.** A moved branch is compared with the other side's edits of each branch that it passed. The routes that it gains are also
an edit that the other side can shadow. Counting it as a new branch would conflict with later branches that never had its routes.

**Cost.** Each `if` in a definition that both edits affect is compared with its old order. Not measured.

**Test.** `crates/merge/tests/reordered_branches.rs`.
