# The schema published one request ID as a default

Found by an independent test of the clients and connectors. A client generated from `/v1/openapi.json` sent the same
`request_id` with every event. A repeated event got 200 and was not applied, and any other got 400.

**Cause.** `#[serde(default)]` on `InjectRequest` makes utoipa publish the fields of `InjectRequest::default()`, which
generates an ID.

**Fix.** Each field has its own default, and that of the ID is not published.

**Test.** `openapi_description_has_no_generated_default` compares every schema of two servers. It failed on
`InjectRequest` without the fix.
