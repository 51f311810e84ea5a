# A negated selector that matched no router was accepted

Found by an independent test of the core. With the cells `edge` and `Edge`, `from role!=edge` ended as undecided with
exit status 0.

**Cause.** New assertions were validated with the policy's column types only if they failed as plain text.

**Fix.** They are always validated with the types. That costs a compilation of each side for a request that has
assertions.

**Test.** `selector_that_excludes_every_spelling_of_a_value_is_an_error` in `crates/metaroute/tests/failures.rs`.
