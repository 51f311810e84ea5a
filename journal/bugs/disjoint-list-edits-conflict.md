# Edits of two lists conflicted although their routes were disjoint

Found by an independent test of the merge fixes after 0.5.0. Additions to two customers' lists conflicted if the
lists were arguments of a definition, or one was read in a nested `if`. An addition to `a/l.txt` conflicted with a new
action for `b/l.txt`, and so did a new operand of `and` with any later new action. 0.5.0 merged them.

**Cause.** In those cases, the search for shadowed edits counted the whole branch as edited. It found files by their last
path segment.

**Fix.** It inlines calls, compares nested actions, and matches every segment of a path.

Three kinds remained, and were fixed later. The search now compares the rows of a nested `match`, gives the entries of a list
and of a file one form, and resolves a path against its module if several files have its name.

**Test.** `additions_to_two_lists_are_compared_through_arguments_and_nested_actions` and
`an_edit_of_a_definition_or_file_merges_with_a_new_action_for_other_routes`. For the later fix,
`a_list_that_moves_into_a_file_merges_with_a_later_new_action` and the two tests after it.
