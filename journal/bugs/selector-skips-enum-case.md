# A selector skipped other spellings of a value

Found by an independent test of 0.5.0. `from role=edge` skipped a router with the cell `Edge`, which the policy read as
`edge`. Sweeps also split a region with two spellings into two failures.

**Cause.** Selectors compared the text of cells.

**Fix.** Every selector reads a `RouterTable`, which normalizes the columns that the policy declares as an enum or an
integer. Each version has its own declarations, so editing one exempts nothing. Ignoring case in all columns would be
simpler, but would join distinct symbols in `origin` and in overrides.

**Cost.** A policy that changes such a declaration is compared like a new inventory. Assertions that fail validation as
text compile the policy for a second try.

**Test.** `selector_compares_cells_as_the_policy_declares_them`, `spellings_of_one_enum_value_fail_as_one_region` in
`crates/metaroute/tests/gate.rs`.
