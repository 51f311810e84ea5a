# The old generation kept a removed address

Found by an independent test of the clients and connectors. A link was readdressed during an incompatible change, and a
router had no route until its whole path ran the new generation.

**Cause.** The old section was copied with its session addresses.

**Fix.** Its sessions get the current addresses of their links.

**Cost.** They restart when an address changes.

**Test.** `both_generations_get_a_new_address_also_after_an_interrupted_export` in
`crates/metaroute/tests/bird/updates.rs`.
