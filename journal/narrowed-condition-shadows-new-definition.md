# A narrowed condition shadowed a new branch in a new definition

Found by an independent check of the previous fix. One author removed routes from a condition, and another added a
branch for them in a new `let` or `do`. The edits merged, and the branch had no effect.

**Cause.** `compare_actions` found new branches only in a literal `if`.

**Fix.** It follows a new name to its body, and compares each step of a new or longer `do`.

**Test.** Three more cases of `a_narrowed_condition_conflicts_with_a_new_branch_for_the_routes_that_it_loses`. Without
the fix, it failed at the first.

**Open.** A second check found two more cases, whose tests are expected to fail. A new branch contributes only its own condition
(`a_narrowed_condition_conflicts_with_a_branch_within_a_new_branch`). And this fix compares an edited step with the whole old `do`, which
gives a false conflict (`an_unchanged_branch_in_a_longer_do_is_no_conflict`). The fix stays, because a silent merge is worse.
