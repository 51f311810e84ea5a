# An address turned an old violation into a new one

Found by an independent test of 0.5.0. Under `max hops 1 to 10.0.1.1`, the removal of a redundant /24 was refused,
although no path changed. A new /24 on the path of its already failing /16 was refused too.

**Cause.** Every violation counted as new for a prefix that the base did not select by that name.

**Fix.** `PrefixCorrespondence::was_checked` compares with the paths of the same packets in the base. The removed /24 is
followed, also by assertions about routes, so a worse path for the address is still refused.

**Cost.** For these prefixes the base is checked again instead of using its cached results.

**Test.** `address_that_gets_a_shorter_match_keeps_its_violations`,
`new_longer_prefix_keeps_the_violations_of_the_packets_that_it_takes` in `crates/metaroute/tests/gate.rs`.
