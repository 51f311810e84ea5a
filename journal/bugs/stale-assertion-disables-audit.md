# An outdated stored assertion disabled `audit` and `sweep`

Found by an independent test of 0.5.0. After the removal of a router or of the capacities that a stored assertion named,
both commands exited with 2.

**Cause.** A job without a base validated the names of its assertions, whether new or stored.

**Fix.** Only the entry points for new assertions validate. A job checks what remains of the assertion, and reports it
as not checked in full.

**Test.** `outdated_stored_assertion_does_not_disable_audit_or_sweep` in `crates/metaroute/tests/cluster/gate.rs`.
