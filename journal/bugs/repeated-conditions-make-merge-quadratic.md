# A merge took quadratic time if two `if`s had the same conditions

Found by an independent test of the merge. With two rows of 1,500 branches in one definition, `pull` took 35 s in a debug build. A
larger policy would exceed the timeout of a rollout. No release had this bug.

**Cause.** The search for reordered branches compared the whole old and new `if` once for each branch.

**Fix.** It compares each pair of `if`s once.

**Test.** `two_ifs_with_the_same_conditions_are_not_compared_for_each_branch` counts the compared bytes.
