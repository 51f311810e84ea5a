# Edits of two lists conflicted although their routes were disjoint

Found by an independent test of the merge fixes after 0.5.0. Additions to two customers' lists conflicted if the
lists were arguments of a definition, or one was read in a nested `if`. An addition to `a/l.txt` conflicted with a new
action for `b/l.txt`, and so did a new operand of `and` with any later new action. 0.5.0 merged them.

**Cause.** In those cases, the search for shadowed edits counted the whole branch as edited. It found files by their last
path segment.

**Fix.** It inlines calls, compares nested actions, and matches every segment of a path.

**Left.** These are still doubts, and so conflicts: an edit within a nested `match`, a list that moves into a file, and
equal relative paths in modules of different directories.

**Test.** `additions_to_two_lists_are_compared_through_arguments_and_nested_actions` and
`an_edit_of_a_definition_or_file_merges_with_a_new_action_for_other_routes`.
