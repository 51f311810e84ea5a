# A defect of a stored policy blocked every edit of it

Found by a review of the fixes after 0.5.0. If 0.5.0 had stored a prefix after a leading `;`, or a symbol in two Unicode forms, an
unrelated edit was refused until that was changed too, which can change routes.

**Cause.** The rules for new submissions applied to the whole policy, not to the edit.

**Fix.** The controller accepts a defect if the newest version has the same error and every line that repeats the marked text.
Comparing only errors would hide a second `;` line, because an error marks the first. The verdict warns of each kept defect.

**Limit.** Commands that compile the files themselves, such as `check` and `diff`, still report the error.

**Test.** `an_edit_may_keep_a_defect_of_the_stored_policy_but_add_none`.
