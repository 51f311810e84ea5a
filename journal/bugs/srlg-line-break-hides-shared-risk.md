# A line break in `srlg` hid a shared risk

Found by an independent test of 0.5.0. A cell with two groups on two lines named one group, so `survives srlg` held.

**Cause.** Of all white space, only the space separated groups.

**Fix.** All white space does.

**Test.** `any_white_space_separates_shared_risk_groups` in `crates/metaroute/tests/gate.rs`.
