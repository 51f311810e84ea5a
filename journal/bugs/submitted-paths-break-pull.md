# The keys of an API request broke `pull`

Found by an independent test of 0.5.0.

**Symptom.** After a rollout with keys such as `policies/main.mr` or `./main.mr`, `pull` failed or wrote a policy that did
not compile, and merges had false conflicts.

**Cause.** `pull` and the merge assumed keys relative to the root file.

**Fix.** Both normalize the keys when they read a policy, which also covers stored versions. Requests and the history keep
their keys.

**Test.** `the_keys_of_an_api_request_may_have_a_directory` in `crates/metaroute/tests/cluster/checkouts/pulls.rs`.
