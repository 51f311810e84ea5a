# A new call conflicted with an edit of its definition

Found by an independent test of the merge fixes after 0.5.0. No release had this bug.

**Symptom.** One engineer added a bogon, and another added the row `"y" => customer([2::/16])`, whose definition tests the bogons
first. That was a conflict. So was an addition to `a` with an edit of `t` in `if prefix in a then do { add 2, t } else t`.

**Cause.** After inlining, each branch of a new call counted as an edit of its author. A branch also counted as taking routes
from the last `else` if it ran the same action.

**Fix.** If a side changed no existing `if` of a definition, the branches of its new calls take no routes from each other, and
only those that test an argument can lose routes. A branch takes none from an `if` that it runs through `do` or a name.

**Cost.** The search reads the conditions of each affected definition once more. Not measured.

**Test.** `a_new_call_merges_with_an_edit_of_its_definition` and `a_branch_that_also_runs_the_edited_action_takes_no_routes_from_it`.
