# Adding a second origin was refused by `survives router`

Found by an independent test of the gate's fixes. A router whose only link led to the single origin lost its packets
with that origin in both versions, and the gate refused the change that added a second origin. 0.5.0 passed it.

**Cause.** The fix of `survives-new-violation-called-preexisting` required a live origin in the base for every
preexisting outage.

**Fix.** The outage is preexisting too if the change keeps every origin of the base. Dropping the condition altogether
would pass a move of the origin that gives the router two single points of failure. The gate's test model has the same
rule.

**Cost.** The verdict says "already failing" although the base alone exempts that failure.

**Test.** `adding_an_origin_keeps_the_outages_of_the_base` in `crates/metaroute/tests/gate.rs`.
