# A sweep exempted a relabeled router from `max utilization`

Found by an independent test of the core. A change of `role` hid a link at 500% from `max utilization 80% from
role=edge`.

**Cause.** The report resolved the selector without the base.

**Fix.** The slices resolve it in both versions, and return the result.

**Test.** `sweep_selects_the_links_of_a_relabeled_router` in `crates/metaroute/tests/gate.rs`.
