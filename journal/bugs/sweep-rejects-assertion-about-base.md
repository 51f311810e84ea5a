# A sweep on files rejected an assertion about a removed prefix

Found by an independent test of the gate's fixes. `sweep --base-network` exited with status 2 where `simulate` and
`verify --sweep` gave a result.

**Cause.** It validated the assertions against the new inventory alone.

**Fix.** It passes the base too.

**Cost.** None.

**Test.** `sweep_accepts_an_assertion_that_names_a_removed_prefix` in `crates/metaroute/tests/gate.rs`.
