# An optional attribute made a prefix file an allow list

Found by an independent test of 0.5.0. A policy that prohibits nothing was refused for a missing `exact` or `orlonger`.

**Cause.** Narrowing wraps an operation on an optional attribute in an unreachable `else prohibit`, which counted as a
filter.

**Fix.** `can_prohibit` skips that guard, which has the span of its operation.

**Test.** `optional_operand_is_no_filter`.
