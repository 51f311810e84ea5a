# The API stored an RPKI export with its expiry times

Found by an independent test of the clients and connectors. An export with the same entries had another hash, and a diff
of every row.

**Cause.** Only loading from a directory reduced an export to its three fields.

**Fix.** `Sources::normalize_files` does so too, and every endpoint that takes a policy calls it. The leader parses each
distinct export once more, and caches the result.

**Test.** `policy_is_normalized_and_limited_before_the_controller_gets_it` in `crates/api/tests/http.rs`.
