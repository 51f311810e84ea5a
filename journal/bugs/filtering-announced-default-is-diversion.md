# Filtering an announced default route was a diversion

Found by an independent test of the gate's fixes. An event announced 0.0.0.0/0 with another `origin_as`, and the gate
refused the filter that returned the packets to the provider. 0.5.0 passed it.

**Cause.** Under a default route an event makes an owner, and moves between the ASes of a default route had become
diversions.

**Fix.** Packets that move from an origin that only an event made to an origin of the inventory's default route are not
diverted. The reverse still is. The gate's test model has the same rule.

**Cost.** Not measured.

**Test.** `filtering_an_announced_default_route_is_no_diversion` in `crates/metaroute/tests/gate.rs`.
