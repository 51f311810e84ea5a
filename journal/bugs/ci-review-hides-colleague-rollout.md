# A review hid that it undoes a colleague's run of the CI script

Found by an independent test of the clients and connectors.

**Symptom.** A colleague ran `deploy/ci/roll-out` with a personal token. A pull request that undid that version passed with no
warning, and its job was then refused.

**Cause.** A review took every version with the script's request ID for one of CI's token.

**Fix.** The cluster cannot know which token is CI's. If another token can deploy, the review warns that CI needs the token of that
version's author, and names the lines.

**Cost.** On such a cluster, a pull request that edits a line from CI also gets that warning, with CI's own token.

**Test.** `a_commit_deploys_its_inventory_and_a_review_names_only_changes_from_outside_the_repository` in
`crates/metaroute/tests/cluster/workflow.rs`.
