# A new rule was reported as a restored one

Found by an independent test of the web page of 0.5.0. After the removal of a rule, the verdict of a different rule for
the same prefix said that it "restores" a line that never existed.

**Cause.** A prefix is also hashed alone, so that it is still recognized after an edit of its rule.

**Fix.** In a line whose other text is new, that hash names no reversal. With no base it still refuses, because the line
may be an edit of the removed rule, and the message now says "uses a removed prefix".

**Test.** `another_rule_for_a_prefix_does_not_restore_a_removed_rule` in `crates/merge/tests/reversals.rs`.
