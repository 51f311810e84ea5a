# An edit of one definition took the routes of an edit of another

Found by an independent test of 0.5.0. With `if drained then ... else if preferred`, two authors added nested prefixes
to the two definitions. Both were deployed, and the second had no effect.

**Cause.** Branches were compared only where both sides changed the text of one `if`.

**Fix.** `source_merge/shadowing.rs` examines each `if` of the merged policy, follows definitions and prefix files, and
compares the routes that each side added to a branch. Comparing whole conditions was not built: two long lists that
overlap anywhere would make every pair of their edits a conflict. A new RPKI export counts as no edit, because it would
conflict with every later branch.

**Cost.** Each merge now parses all modules. With the search for moved entries, `benchmark_merge` (opt-level 1, busy
machine) took 6.5 s of user time instead of 2.3 s for 40 generated edits of one file of 1.2 MB, and 26.6 s instead of
6.8 s for 60 edits of the generated BGP policy. Neither run had a conflict, before or after.

**Test.** `an_edit_of_a_definition_or_file_conflicts_if_it_takes_the_routes_of_the_other_edit` in
`crates/merge/tests/policies.rs`.
