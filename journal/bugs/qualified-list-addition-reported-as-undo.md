# A new list entry with a qualifier counted as undoing a change

Found by an independent check of the merges. Release 0.5.0 has it too. Adding `2::/16 le 48` to a colleague's one-line
list was refused without a base.

**Cause.** `format_code` in `change_set.rs` keeps each entry's qualifiers, so the code of the line changes with their
number.

**Fix.** Stored hashes depend on that code, so it stays. A prefix that keeps its own qualifiers, its position and the rest of its line
reverses nothing.

The new test also showed a missed reversal: `[A le 48]` and `[A, B le 48]` have the same code, so the loss of `A`'s qualifier had no
element. Each qualified entry of a list now has one more hash. Versions that earlier releases deployed lack it.

**Tests.** `the_qualifiers_of_one_entry_do_not_change_the_other_entries_of_its_line`, which failed without each of the two changes, and
`a_new_list_entry_with_a_qualifier_undoes_no_change`.

## Three reversals that were still missed

Found by an independent check of the merge fixes. In each, an outdated file with no base deployed and undid a colleague's edit.

| the colleague's edit | what hid it |
|---|---|
| `link.metric > 50` to `60`, in a rule with the list `[A]` | Ada had added `B le 48` to the list since. |
| the line `A` to `A le 48`, in a list of several lines | The outdated line was `A, B le 48`. |
| `[A]` to `[A le 48]`, deployed by 0.5.0 | The outdated list was `[A, B le 48]`. |

**Cause.** The same for all three: the hash of an entry included the qualifiers of every entry of its line. So it changed when the entry
did not, and stayed when the entry changed. The first fix only covered two effects of that.

**Fix.** Each entry also has the hashes that it would have as the only entry of its line. Those equal what earlier releases stored
for a line with no other qualified entry. The hashes with all qualifiers are kept for the entries that change, so stored ones still
match, and are no longer stored for the others, where they hid the earlier author.

**Options.** A new kind of hash would not match any stored version. Computing the changes of old versions again would read the contents
of the whole history, after each change of the leader or for each edit of a rule that CI deploys. That could make ordinary rollouts
time out, so it was not implemented.

**Cost.** A line with several entries and a qualifier has up to four more hashes for each, so a very large change of such lines reaches the
limit of the search earlier.

**Open.** An edit that 0.5.0 or earlier stored for a line with other qualified entries matches only while those qualifiers are the same:
`an_edit_of_a_qualified_list_that_an_earlier_release_stored_is_protected_after_the_list_grows` is expected to fail.

**Tests.** `a_new_qualified_entry_does_not_hide_an_earlier_edit_of_its_line`, `a_qualifier_edit_that_an_earlier_release_stored_is_protected`
and `an_edit_of_a_list_is_a_reversal_exactly_if_it_changes_an_entry_of_the_earlier_edit`. The last compares 40,448 pairs of successive
edits with a model, for false refusals too. All three failed without the fix.

## What a check of that fix found

| find | cause | result |
|---|---|---|
| After an upgrade, a colleague's exact undo by hand was taken for an ordinary edit, so files that still had the edit deployed without it. The fix caused this. | The test required equal sets of hashes, and the two releases store different ones. | Fixed. If the stored sets overlap, `is_exact_undo` compares the contents of the versions. That costs two more comparisons in such a merge. |
| Ada changed the qualifier of a line's only entry. Her file with no base then restored the metric that Bob had changed. | Every hash of the entry included its qualifier. | Fixed. A qualified entry also has the position that it would have with no qualifier. |
| The mirror case: Ada changes the metric, and then drops Bob's qualifier. | Every hash of a qualifier includes its line. | Open. A hash without the line would be equal in all rules with that entry, and so refuse edits of other rules. It was not implemented. |
| On 0.5.0, Bob added `B le 48` to `[A]`, and Ada qualified `A`. After the upgrade, her revert is refused as undoing his change. The fix caused this. | For 0.5.0, his edit changed the hash of `A` too. | Open. Undoing the fix would bring back three silent losses, and `--base-version` avoids the refusal. |

Of 722 random submissions with no base, the second fix refused 6 more that touch none of the colleague's entries or metrics. Five change
the metric of a line to which he had added an entry, and one adds his prefix to another rule with his old metric.
A further check found a third form: two rules that differ only in a qualifier share the new hash, so an edit of one can count as undoing
an edit of the other. That refusal is open, because the loss that the hash prevents is worse.

**Tests.** `an_undo_is_recognized_if_another_release_stored_the_edit` and `a_changed_qualifier_does_not_hide_an_earlier_edit_of_its_line`
failed without their fixes. The three open cases have tests in `crates/merge/tests/reversals.rs` that are expected to fail.
