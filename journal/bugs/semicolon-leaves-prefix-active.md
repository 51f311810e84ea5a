# A prefix after a leading `;` stayed in its list

Found by an independent test of 0.5.0.

**Cause.** `;` separates entries, but starts a comment in other tools' lists.

**Fix.** A new submission with such a line is refused. Reading it as a comment would change the routes of stored versions.

**Test.** `prefix_after_a_leading_semicolon_is_refused_unless_the_policy_is_stored`.
