# A policy over the size limit was replicated before it was refused

Found by an independent test of 0.5.0. It had 205 MiB.

**Cause.** Only the compiler checked the limits, and an edit with a base is compiled after it is logged.

**Fix.** The server checks them when it has read the request.

**Test.** `policy_is_normalized_and_limited_before_the_controller_gets_it` in `crates/api/tests/http.rs`.
