# A directory was refused for a rolled-back edit that it no longer had

Found by an independent test of 0.5.0. The refusal quoted another rule, which shared one prefix with the deleted edit.

**Cause.** The check assumed that the files still had each edit that was deployed from them, and matched it by hashes
that two rules can share.

**Fix.** It first compares the files with what was submitted then, and leaves out the parts of the edit that the author
has undone.

**Test.** `a_rolled_back_edit_that_the_directory_no_longer_has_refuses_nothing` in
`crates/metaroute/tests/cluster/merges.rs`.
