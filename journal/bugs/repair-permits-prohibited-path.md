# A suggested repair permitted a prohibited path

Found by an independent test of 0.5.0. Replacing `set gold` with the suggested `map { gold -> gold }` let a route pass a
filter on `gold`.

**Cause.** `set` gives an absent weight a value, and `map` leaves it absent. The repair treated the two as equal.

**Fix.** That repair is not offered if any component that uses the action is optional.

**Test.** `repair_does_not_replace_a_set_of_an_absent_weight_with_a_map`.
