# A removal from a copied list was ignored if its entries had qualifiers

Found by an independent check of the previous fix. Ada copied a list `[a le 48, x le 48, y le 48]` that Bob had
deployed, and removed `y`. The rollout succeeded and kept `y`.

**Cause.** An entry is matched by the rest of its line, which included one `le 48` for each entry. So lists of different
lengths had no entry in common.

**Fix.** The qualifiers of prefixes are no part of that context.

**Test.** `a_copied_list_is_detected_whatever_the_qualifiers_of_its_entries`, which failed without the fix.

A second check found that the first fix missed `LE 48`. Qualifiers now ignore letter case.
