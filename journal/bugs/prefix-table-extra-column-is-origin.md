# Further columns of a prefix table became origins

Found by an independent test of 0.5.0. With `prefix asn peers`, the number of peers originated the prefix.

**Cause.** The header was skipped, and every later field was an origin.

**Fix.** The header selects the column. Without one, further columns are refused.

**Cost.** Origins separated only by spaces, which the manual did not allow, are refused.

**Test.** `only_the_origin_column_has_origins` in `crates/import/tests/import/text_tables.rs`.
