# A sweep counted an overload of the base as added

Found by an independent test of the core. A change relieved an overloaded link with a new one. The failure of the new
link was listed as worse, although the network then equals the base.

**Cause.** The sweep compared what the failure adds in each version, not the resulting overloads.

**Fix.** The overload that a failure causes counts only as far as it exceeds the whole overload of that link in the
base.

**Test.** `failure_that_restores_an_overload_of_the_base_is_not_worse` in `crates/metaroute/tests/gate.rs`.
