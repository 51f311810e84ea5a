# A different rollback with a used request ID reported `deployed`

Found by an independent test of 0.5.0. `rollback 1` got the stored verdict of `rollback 1 --base-version 2`, and changed
nothing.

**Cause.** The fingerprint of a request covered only its files and the version to restore.

**Fix.** It also covers the base version, the expected version and the overrides. It omits the record of a pulled
directory, which the client rewrites before a true retry. A fingerprint that an earlier release stored still matches by
content alone, so a retry across an upgrade works.

**Test.** `request_id_covers_the_base_and_the_overrides`.
