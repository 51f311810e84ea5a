# The language server kept an outdated read error

Found by an independent test of 0.5.0. A file was created with an invalid row, and the diagnostic still said that it was
missing.

**Cause.** A snapshot was reused if the sources were equal, which ignores their read errors.

**Fix.** The read errors are compared too.

**Cost.** None.

**Test.** `a_read_error_is_replaced_by_the_next` in `crates/metaroute/tests/editor.rs`.
