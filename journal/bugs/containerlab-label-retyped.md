# containerlab labels were read as numbers

Found by an independent test of 0.5.0. `region: 01` became `1.0`, and `12e45678` refused the file.

**Cause.** Scalars were resolved to JSON numbers and printed again.

**Fix.** Every scalar keeps its text. The parser's option for leading zeros would not cover `49.0010`.

**Cost.** The file is parsed twice.

**Test.** `containerlab_scalars_keep_their_text` in `crates/import/tests/import/inventories.rs`.
