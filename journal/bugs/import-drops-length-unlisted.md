# `import` dropped a length without listing it

Found by a review of the fixes after 0.5.0. An edge with a delay and `length_km` lost the length, and no assumption said so.

**Cause.** The length is read only to compute a missing delay.

**Fix.** An unused length is listed as omitted.

**Test.** `a_length_that_gives_no_delay_is_listed`.
