# A new list entry with a qualifier counts as undoing a change

Found by an independent check of the merges. Release 0.5.0 has it too. Adding `2::/16 le 48` to a colleague's one-line
list is refused without a base.

**Cause.** `format_code` in `change_set.rs` keeps each entry's qualifiers, so the code of the line changes with their
number.

**Fix.** None yet. Stored hashes depend on that code.

**Test.** `a_new_list_entry_with_a_qualifier_undoes_no_change` is expected to fail.
