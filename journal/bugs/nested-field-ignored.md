# A request ignored unknown nested fields

Found by an independent test of 0.5.0. A rollout with `demands.csv` for `demands`, or with `expect_version` inside
`policy`, was deployed without it.

**Cause.** Only the outer types had `deny_unknown_fields`.

**Fix.** The one function that parses bodies reports any ignored field, through `serde_ignored`. Stored data uses the
same types, and is read as before. A body is also limited to 5,000,000 JSON values, because serde buffers an unknown
field next to flattened ones: the same test saw one of 57 MiB take 1.5 GiB.

**Test.** `bad_requests_name_the_cause` in `crates/api/tests/http.rs`.
