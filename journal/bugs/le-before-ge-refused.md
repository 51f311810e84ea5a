# `le` before `ge` was refused

Found by an independent test of 0.5.0. `10.0.0.0/8 le 24 ge 16` was a syntax error.

**Cause.** The parser knew one order.

**Fix.** It accepts both.

**Test.** `length_bounds_may_have_either_order`.
