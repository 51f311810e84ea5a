# A lookup in the draft ignored later versions

Found by an independent test of the clients and connectors.

**Symptom.** Routes showed `routed` for a route that both the running network and a rollout of the draft prohibited.

**Cause.** The page sent the draft to `explain` with no `base_version`.

**Fix.** It sends the base of an edited draft, and says that the result is a merge. Rules are attributed by their lines in the merged
text. An unedited old version is still explained as it is, because its merge would be the newest version.

**Test.** "a lookup merges the draft into the newest version" in `crates/api/web/test/drafts.test.js`.
