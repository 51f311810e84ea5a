# A hijack of an equal prefix passed the gate

Found by an independent test of 0.5.0. The inventory listed one /24 in two ASes, and the policy filtered the second.
Removing the filter moved every packet to that AS, and passed.

**Cause.** The new origin was compared with all originations of the base, not with the one at which the packets had
ended. The shortcut for zones assumed the same, and so did the model of the property test.

**Fix.** `Origin::has_owner_of` also compares the `origin_as` of the two ends. An emptied cell keeps its value from the
base. A zone whose head changes its owner is visited. Origins without `origin_as` stay one owner, so anycast passes as
before.

**Cost.** Moving traffic between two legitimate origin ASes of one prefix needs `--allow diversion`.

**Test.** `moving_packets_to_another_origin_as_of_the_same_prefix_is_a_diversion` in `crates/metaroute/tests/gate.rs`.
