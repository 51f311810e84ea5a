# A new violation of `survives` counted as preexisting

Found by an independent test of the core. A change admitted a filtered prefix over a single link. The base satisfied the
assertion, and the verdict said "already failing".

**Cause.** An outage was preexisting whenever the base did not deliver under the failure.

**Fix.** The base must also deliver without the failure, keep an origin under it, and select the router. States with
events skip the first two conditions, or the filter of a hijack would be refused for an old weakness.

**Test.** `outage_is_preexisting_only_if_it_violates_survives_in_the_base` in `crates/metaroute/tests/gate.rs`.
