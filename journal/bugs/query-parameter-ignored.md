# A write ignored unknown query parameters

Found by an independent test of 0.5.0. `POST /v1/rollouts?dry_run=true` deployed, and a retry with a misspelt
`request-id` was applied again.

**Cause.** Only handlers with their own parameters parsed the query string strictly.

**Fix.** One layer checks every route against its OpenAPI description (`server/unknown_input.rs`). It also refuses a
field in the body of an operation that takes no body, which had the same effect on `DELETE`.

**Test.** `every_operation_refuses_an_unknown_query_parameter_and_field` in `crates/api/tests/http.rs`.
