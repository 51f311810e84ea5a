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

## A branch beyond the limits of the comparison

Found by an independent check of the merge fixes. A new prefix branch behind 17 chained definitions merged with no effect.

**Cause.** At a limit, `compare_actions` returns the condition `true` or the enclosing condition. That covers every route, but its callers
ignore a condition that tests neither `prefix` nor the attribute in question. The limits on steps and on the size of an inlined call did
the same, and so did the comparison of a filter with a later row.

**Fix.** A comparison reports that it reached a limit, and its callers then assume a test of any attribute.

**Cost.** An edit beyond a limit conflicts with any narrowing of its enclosing condition, even for other routes.

**Tests.** `a_narrowed_condition_conflicts_with_an_action_that_exceeds_a_limit_of_the_comparison` and
`new_bogon_conflicts_with_a_row_whose_edit_exceeds_the_depth_limit`. Both failed without the fix.

## Open: a false conflict for a reordered or wrapped branch

The same check found that exchanging two steps of a `do`, or wrapping an unchanged branch in a new `if`, conflicts with a narrowed
enclosing condition. Steps of equal count are paired by index, and a new `if` is compared with the old step as a whole.

It is not fixed. Pairing equal steps would also merge `do { RULE, set 5 }` to `do { set 5, RULE }`, which changes the result only for the
routes of `RULE`, and so would have no effect. A conflict loses nothing: the author repeats the edit after `pull`.
`an_unchanged_branch_that_is_reordered_or_wrapped_is_no_conflict` is expected to fail.
