# A new list entry with a qualifier counted as undoing a change

Found by an independent check of the merges. Release 0.5.0 has it too. Adding `2::/16 le 48` to a colleague's one-line
list was refused without a base.

**Cause.** `format_code` in `change_set.rs` keeps each entry's qualifiers, so the code of the line changes with their
number.

**Fix.** Stored hashes depend on that code, so it stays. A prefix that keeps its own qualifiers, its position and the rest of its line
is stored as before, but reverses nothing.

The new test also showed a missed reversal: `[A le 48]` and `[A, B le 48]` have the same code, so the loss of `A`'s qualifier had no
element. Each qualified entry of a list now has one more hash. Versions that earlier releases deployed lack it.

**Tests.** `the_qualifiers_of_one_entry_do_not_change_the_other_entries_of_its_line`, which failed without each of the two changes, and
`a_new_list_entry_with_a_qualifier_undoes_no_change`.
