# An outdated file undid a move within a line

Found by an independent test of 0.5.0. One author moved a prefix between two lists on one line. An older file with no
base moved it back, and was not refused.

**Cause.** A prefix was hashed with the other words of its line, but not with its position among them.

**Fix.** It is also hashed with the number of words before it. That covers a `le 24` that moves between prefixes too.

**Test.** `a_move_within_a_line_is_a_change` in `crates/merge/tests/reversals.rs`.
