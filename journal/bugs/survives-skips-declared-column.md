# `survives` skipped the routers that a declaration selected

Found by an independent test of the gate's fixes. A policy edit declared `router.role` as an enum, so that `from
role=edge` selected a single-homed router with the cell `Edge`. The gate passed it, but refused it if the same inventory
was also given with `--base-network`.

**Cause.** Only the prefixes whose routes the edit can affect were swept.

**Fix.** An edit of the declared router columns sweeps all prefixes.

**Cost.** One whole sweep for such an edit.

**Test.** `survives_judges_the_routers_that_a_declaration_selects` in `crates/metaroute/tests/gate.rs`.
