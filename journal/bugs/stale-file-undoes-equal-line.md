# An outdated file undid a line that equals another

Found by an independent test of 0.5.0. Two authors each changed `add 10` to `add 500`, in different branches. The second
then deployed a file without the first change and with no base, and was not refused.

**Cause.** A line was identified by its text, and attributed to the last version that changed any equal line.

**Fix.** Each changed line or prefix is also hashed with its declaration and rule, and with the less indented lines
around it (`line_context.rs`). These hashes are a new field of the stored change set, so the old ones keep their
meaning. Paths in the syntax tree were not built: they would parse both versions for every verdict.

**Cost.** Up to three more stored hashes for each changed line or prefix. Versions that 0.5.0 or earlier stored have no
such hashes, and keep the protection that they had.

**Test.** `an_equal_line_in_another_rule_does_not_hide_a_reversal` in `crates/merge/tests/reversals.rs`.
