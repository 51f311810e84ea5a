# A new bogon conflicts with a rule for one session

Found by [the fault test of the target size](target-size-on-one-machine.md). **Open.**

**Symptom.** After a prefix was added to the bogons of a BGP policy, 7 edits from the earlier base that each set the preference of one
session were refused as conflicts. They had merged before [shadowed edits were followed through calls](shadowed-edit-merges-through-calls.md).
The message also places the filter in the file of the refused edit.

**Cause.** The regional rules are in the `else` of `if attached_rejected then prohibit`. A rule for a session does not exclude the new
bogon, so the filter counts as taking its routes.

**Test.** `new_bogon_merges_with_a_preference_for_one_session` in `crates/merge/tests/common_filters.rs` is expected to fail.
