# An `exact` block within an aggregate missed a prefix that an event announced

Found by an independent test of the gate. `unreachable to 10.0.0.0/24 exact` failed when an event announced a delivered
10.0.0.0/25, but held if the /24 had been replaced with its /16.

**Cause.** An announced prefix inherited the checks that match its covering destination, but not those that only follow a
block's packets to it.

**Fix.** The announced prefixes within such a block are judged with it. Those elsewhere in the aggregate are not.

**Test.** `aggregated_block_covers_a_longer_prefix_that_an_event_announces` in `crates/metaroute/tests/gate.rs`.
