# Two /1 prefixes took all traffic of a default route

Found by an independent test of 0.5.0. The change passed with a warning.

**Cause.** All packets that only a default route covered were exempt, so that a new customer prefix needs no override.

**Fix.** They are a diversion if they carry a demand of either version, or if their prefixes fill a /8 (IPv6: /16). The
removal of a filter is judged alike, or two changes would deploy what one cannot. A test of each prefix length would
miss two /9s, which may be in different slices. So the slices report their prefixes by block, and the merged output
decides.

**Cost.** The output of a slice lists each prefix that it takes from a default route. The test that expected a warning
for the two /1 prefixes now expects a refusal.

**Test.** `taking_a_large_block_from_a_default_route_is_a_diversion`,
`taking_the_traffic_of_either_version_from_a_default_route_is_a_diversion` in `crates/metaroute/tests/gate.rs`.
