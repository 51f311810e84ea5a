# A rule was blamed on the wrong version

Found by an independent test of 0.5.0. Of two rules with the same first 60 characters, the older was attributed to the
author of the newer.

**Cause.** The page searched each version's added text for those characters.

**Fix.** It follows the rule's line numbers back through the stored diffs, to the first that changes one of its lines.
An explanation now has the rule's `end_line`. At a diff that is truncated before the rule, it names nobody.

**Test.** In `crates/api/web/test/causes.test.js`: "a rule is attributed to the version that wrote its lines".
