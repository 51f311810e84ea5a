# An imported delay exceeded the declaration of `rasmark.mr`

Found by an independent test of 0.5.0. `simulate` refused a network with a satellite link of 600 ms.

**Cause.** Regions were limited to what the example declares, but delays were not.

**Fix.** A delay is reduced to 500,000 µs, and listed with its original value. A wider declaration would only move the
limit.

**Cost.** A policy that declares longer delays needs the value from `assumptions.csv`.

**Test.** `a_delay_beyond_the_example_declaration_is_reduced_and_listed` in `crates/import/tests/import/graphs.rs`.
