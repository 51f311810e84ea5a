# An assertion about a block within an aggregate checked nothing

Found by an independent test of the core. After a /24 was replaced with its /16, `unreachable to 10.0.0.0/24` held with
no warning, and a change that delivered its packets deployed. The other assertions about packets only warned.

**Cause.** A block selected only equal or longer destinations.

**Fix.** A block that matches no destination selects the destinations that have its packets (`assertions/fallback.rs`).
A comparison finds them among the prefixes of both versions. Selecting the /16 as an address does would have made the
violations of a new /24 preexisting. A default route is not selected, because `unreachable` would then fail for every
unused block. It warns instead, as `prohibited` does for any other covering destination.

**Limit.** A block that matches a longer destination selects the covering one for its other addresses
[only in `unreachable`](unreachable-skips-rest-of-block.md).

**Cost.** Removing a filtered prefix within a delivered aggregate now violates `unreachable`, whoever owns the aggregate.

**Test.** `block_that_is_no_destination_is_judged_by_the_destinations_that_have_its_packets`,
`block_within_an_aggregate_is_compared_by_its_own_packets` and
`negative_assertion_warns_of_a_covering_destination_that_it_does_not_check` in `crates/metaroute/tests/gate.rs`. The
oracle of `comparison_equals_walking_every_packet` has the rule for `max`.
