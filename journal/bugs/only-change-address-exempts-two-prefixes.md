# An address in `only-change` exempted two prefixes

Found by an independent review of 0.5.0. A change that added a /24 around the address could also reroute the covering
/16.

**Cause.** The address was resolved in each version, and both matches were exempt.

**Fix.** Only the longer match is, as in an override.

**Test.** `address_in_only_change_exempts_one_prefix` in `crates/metaroute/tests/gate.rs`.
