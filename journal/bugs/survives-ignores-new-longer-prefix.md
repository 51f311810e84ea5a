# `survives` ignored a new longer prefix

Found by an independent test of 0.5.0. A single-homed /25 within a dual-homed /24 passed `survives link to 10.0.0.0/24
exact`.

**Cause.** Sweeps had their own rule for which prefixes an assertion selects, without the covering prefix of the base.

**Fix.** Comparisons and sweeps share `PrefixCorrespondence`.

**Test.** `survives_covers_a_new_longer_prefix` in `crates/metaroute/tests/gate.rs`.
