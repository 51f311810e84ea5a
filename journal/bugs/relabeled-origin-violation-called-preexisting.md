# A new violation of `survives region` passed as an old one

Found by an independent test of the fixes after 0.5.0. The only origin moved out of its transit region, and the gate said
that the base fails too.

**Cause.** The exemption for an added origin required that the old origins are kept, but not that they still fail
together.

**Fix.** They must also be in the failure of the change.

**Test.** `moving_the_origin_out_of_a_transit_region_is_a_new_violation`.
