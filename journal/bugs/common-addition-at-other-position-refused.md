# Two authors who added the same entry at different positions were refused

Found by an independent test of the merge. `verify`, `rollout` and `pull` called the base ambiguous, though the files lacked no
change. So they did for a newer refresh of a prefix file that has its date in a comment. No release had this bug.

**Cause.** Any difference in bytes between the local and the merged policy counted as a change that the files lack.

**Fix.** The comparison ignores comments, spaces, and the order of adjacent prefixes and one-line `deny` rules.

**Cost.** After a common addition is found, the files that the merge changes are scanned twice more. A comment that was removed from a
copied file returns.

**Test.** `a_common_addition_merges_if_only_its_position_or_a_comment_differs`.
