# Unrelated edits conflicted because they shared a literal

Found by an independent test of the merge fixes after 0.5.0.

**Symptom.** Both sides removed `deny route.h > 500`, and one wrote `add 500` elsewhere. That was a conflict.

**Cause.** The search for moved rules took any equal literal for the removed one.

**Fix.** A literal has a role: an amount, a value of one attribute, or unknown. Two known roles must be equal. An attribute that
the base lacks is unknown, because it may be a renamed one. Within one list, a shared literal is still a conflict: the new
item may be an edit of the removed one.

**Cost.** If both sides remove something, the merge reads the tokens of the base once more.

**Test.** `a_removed_literal_conflicts_only_with_one_that_can_have_its_role` in `crates/merge/tests/policies.rs`.
