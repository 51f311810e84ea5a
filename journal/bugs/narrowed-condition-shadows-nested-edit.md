# A narrowed condition took the routes of an edit within its branch

Found by an independent test of the merge. With `if not prefix in drained then (if prefix in preferred ...)`, overlapping
additions to the two lists merged, and that to `preferred` had no effect.

**Cause.** Only the routes that a side adds to a branch were compared, and only with later branches.

**Fix.** The routes that a side removes from a condition are compared with those for which the other side changes its action.

**Limit.** Both must select routes by `prefix` or by one attribute. Otherwise, removing a customer from a list would conflict with
every edit of the action for all customers.

**Test.** `a_narrowed_condition_conflicts_with_an_edit_of_its_action_for_the_routes_that_it_loses`.
