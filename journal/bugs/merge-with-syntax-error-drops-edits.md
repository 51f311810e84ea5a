# Resolving a conflict in a file with a syntax error dropped a colleague's edits

Found by an independent test of the web page of 0.5.0. "Keep mine" kept the whole draft, and the error was listed under
"theirs".

**Cause.** A file that cannot be parsed is one conflict, and either side of it lacks all edits of the other.

**Fix.** `POST /v1/merge` and `pull --keep-local` refuse, and ask for the error to be fixed. The conflict names the side
that has it.

**Test.** `a_syntax_error_is_attributed_to_its_side` in `crates/merge/tests/policies.rs`.
