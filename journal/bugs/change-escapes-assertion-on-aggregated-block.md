# A change escaped an assertion about a block within an aggregate

Found by an independent test of the core, in three forms. In each, the base had only 10.0.0.0/16, and the assertion named
10.0.0.0/24.

- A new unfiltered /25 passed `unreachable ... exact`.
- Moving the /16 was refused by `max hops`, but passed together with a new /25 at the old origin.
- Removing the /16 passed `reachable` with only `--allow-loss`.

**Cause.** A comparison asked only which blocks the change judges through a covering destination. Those of the base counted for
nothing, although a selector matches what it matches in either version.

**Fix.** `PrefixCorrespondence::was_fallback` adds the packets that the base judged in that way.

**Kept.** The tester also reported as a false refusal that a new /24 on the path of the failing /16 is a new violation of an
assertion about the /24. Making it preexisting failed `new_longer_prefix_keeps_the_violations_of_the_packets_that_it_takes`,
which states the opposite on purpose: a destination that is added under its own assertion must satisfy it. The manual now says so.
After an override has accepted the removal, `audit` gives the documented warning for the block, not a failure.

**Cost.** These changes need `--allow assertion`.

**Tests.** `new_longer_prefix_is_judged_by_an_exact_block_within_an_aggregate` and
`change_cannot_escape_an_assertion_about_a_block_within_an_aggregate` in `crates/metaroute/tests/gate.rs`. The oracle of
`comparison_equals_walking_every_packet` has the rule, by address.
