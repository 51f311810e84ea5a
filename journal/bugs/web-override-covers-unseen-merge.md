# An override covered a merge that nobody saw

Found by an independent test of 0.5.0. A rule that lost 99 routes was allowed. A colleague widened its list during the
confirmation, and the rollout lost 19,557.

**Cause.** The page cleared overrides when it saw a commit, but the request let the server merge into any later version.

**Fix.** A rollout with overrides has `expect_version`. That excludes a merge, so the page first merges an older draft
into the expected version with `/v1/merge`. Checking the version again after the dialog would have left the race.

**Cost.** Such a rollout is refused if any other commits first, and History does not mark its merge.

**Test.** In `crates/api/web/test/drafts.test.js`: "an override covers no later version".
