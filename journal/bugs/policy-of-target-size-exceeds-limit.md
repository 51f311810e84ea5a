# A policy of the target size exceeded the limit of 64 MiB

Listed by an independent test of 0.5.0.

**Symptom.** The generated BGP policy for a million destinations has 168 MB, and was refused.

**Cause.** That policy has 4.2 million entries, twice the target and the documented limit of 2,000,000, so it is still refused. But
the two limits disagreed: bgpq4 writes about 50 bytes for an entry, so a policy with 1,994,504 entries had 81 MB, and was over the limit too.

**Fix.** The limit is 128 MiB. That policy now [deploys and survives faults](../target-size-on-one-machine.md). Storing only the
prefixes of a bgpq4 file was rejected, because `pull` would return other files than were submitted.

**Cost.** The limits of request bodies are unchanged, and so is the memory that they bound. With the right `verify`, a policy near the
limit that shares nothing with the deployed one gets HTTP 413 if JSON escapes add over a quarter to it.

**Test.** `policy_may_be_as_large_as_the_most_prefixes_in_the_json_of_bgpq4` in `crates/policy/tests/language/limits.rs`.
