# A narrowed condition shadowed a new branch in a new definition

Found by an independent check of the previous fix. One author removed routes from a condition, and another added a
branch for them in a new `let` or `do`. The edits merged, and the branch had no effect.

**Cause.** `compare_actions` found new branches only in a literal `if`.

**Fix.** It follows a new name to its body, and compares each step of a new or longer `do`.

**Test.** Three more cases of `a_narrowed_condition_conflicts_with_a_new_branch_for_the_routes_that_it_loses`. Without
the fix, it failed at the first.

A second independent check found two more faults.

**Cause.** A new branch or row contributed only its own condition, and an existing definition or a repeated step none, so a branch
within them still merged with no effect. And the first fix compared an edited step with the whole old `do`, and a renamed definition
with its old name, so their unchanged branches conflicted.

**Fix.** The action of a new branch or row is compared with the old default action. Each step of a `do` is paired with one old step,
through definitions: an equal one, or else the most similar. A new `if` or `match` is compared with the old step that shares a
condition or a prefix with it.

**Cost.** A new use of a definition or a call conflicts if one of its branches selects routes that the other side removed.

**Tests.** `a_narrowed_condition_conflicts_with_a_branch_within_a_new_branch` and `an_unchanged_branch_in_a_longer_do_is_no_conflict`.
Both failed without the fix.
