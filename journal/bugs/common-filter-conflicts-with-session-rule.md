# A new bogon conflicts with a rule for one session

Found by [the fault test of the target size](../target-size-on-one-machine.md).

**Symptom.** After a prefix was added to the bogons of a BGP policy, 7 edits from the earlier base that each set the preference of one
session were refused as conflicts. They had merged before [shadowed edits were followed through calls](shadowed-edit-merges-through-calls.md).
The message also placed the filter in the file of the refused edit.

**Cause.** The regional rules are in the `else` of `if attached_rejected then prohibit`. A rule for a session does not exclude the new
bogon, so the filter counts as taking its routes.

**Fix.** Behind a `prohibit`, an `if` in a row or a call is compared only if it tests `prefix`. Merging pairs of all kinds of edits of
that policy showed a second false conflict: a peer group's preference against a drain or an override. So behind any other
action, an `if` in a row is compared only if it tests `prefix` or an attribute of the earlier branch.

**Cost.** A rule in a row merges if the earlier branch takes its routes through other attributes, as in 0.5.0. A conflict across
two modules still names only one file.

**Test.** The three tests in `crates/merge/tests/common_filters.rs`.
