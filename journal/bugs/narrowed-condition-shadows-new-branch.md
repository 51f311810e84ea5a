# A narrowed condition took the routes of a new branch in its action

Found by an independent test of the merge. One side removed `1::/16` from the list in `if prefix in customers then inner`. The other
inserted a branch for `1:5::/32` into `inner`. They merged, and the branch had no effect. So did an edit of a list in `inner`, if its
author also changed the last `else`.

**Cause.** For both edits, the comparison of two actions answered only "any route", which this check treats as no conflict.

**Fix.** For this check it pairs branches by their conditions, and continues after a change that applies to any route.

**Test.** `a_narrowed_condition_conflicts_with_a_new_branch_for_the_routes_that_it_loses`.
