# The OpenAPI schema described an inventory as any map of strings

Found by an independent test of 0.5.0. `demands: null` in a response violated it, and its description omitted `demands`.

**Cause.** `NetworkFiles` had no schema of its own.

**Fix.** The schema names the four files.

**Test.** `openapi_references_resolve` in `crates/api/tests/http.rs`.
