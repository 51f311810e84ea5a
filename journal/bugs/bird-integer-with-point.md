# `export bird` refused `65001.0`

Found by an independent test of 0.5.0. Data frames write `session_asn` and `link_number` that way.

**Cause.** Both used `str::parse`.

**Fix.** They use the inventory's `parse_integer`.

**Cost.** None.

**Test.** `reads_integers_with_a_decimal_point` in `crates/metaroute/tests/bird/refusals.rs`.
