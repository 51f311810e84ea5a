# `sweep --pairs` skipped links with another spelling of the value

Found by an independent test of the core. `--pairs kind=subsea` left out a link whose enum cell was `Subsea`, missed a
violation and exited with 0.

**Cause.** Only the declared columns of routers were normalized.

**Fix.** Those of links are normalized too.

**Test.** `pairs_select_every_spelling_of_a_declared_value` in `crates/metaroute/tests/failures.rs`.
