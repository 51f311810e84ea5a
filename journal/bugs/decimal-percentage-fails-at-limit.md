# A value at a decimal percentage failed it

Found by an independent test of the core. 333 of 1,000 Mb/s violated `max utilization 33.3%`, and 3,000 to 3,123 µs violated
`max-increase delay_us 4.1%`.

**Cause.** Neither limit is exact as an `f64`, and the comparisons had no margin.

**Fix.** Both multiply the limit by 1 + 10⁻¹⁴, which exceeds their rounding errors. `UTILIZATION_TOLERANCE` would have accepted
10 kb/s too much on a link of 100 Gb/s.

**Test.** `value_that_equals_a_decimal_percentage_satisfies_it` in `crates/metaroute/tests/gate.rs`.
