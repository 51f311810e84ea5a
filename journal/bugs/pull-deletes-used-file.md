# `pull` deleted a file that the local policy used

Found by an independent test of 0.5.0. One author removed the last use of a prefix file, and another added one. The
merged policy lacked the file.

**Cause.** A version stores only the files that it uses, so the merge took the unused file for a removed one.

**Fix.** A removed file stays if the merged policy uses it. If the side that dropped it added another file of that kind,
it may have renamed the file, and that is a conflict.

**Test.** `a_file_stays_if_one_side_removes_its_last_use_and_the_other_adds_one` in `crates/merge/tests/policies.rs`.
