# Removing a symbol with its rule crashed every worker

**Found by** an independent test of 0.5.0. Release 0.4.0 has it too.

**Symptom.** After an edit, a symbol that the old version tested with `route.SET has SYMBOL` was in neither the policy nor the
network: a deleted community, a renamed region, a corrected name, or another Unicode spelling. `verify` made every worker panic and
exit, and so did a rollout or rollback. `simulate --base` exited with 101.

**Cause.** The guard of an edit has conditions of both versions, and is specialized by the translator of the new one. That looked up
the text of the old symbol in a table of the new symbols.

**Fix.** A guard needs to be exact only on routes of the new version, and none of those can have such a symbol. The test is now
false. Passing the old table as well would give the same answer with more state.

**Cost.** None.

**Tests.** `edit_may_remove_a_symbol_with_its_rule` and `edit_may_rename_or_respell_a_quoted_symbol` in
`crates/engine/tests/oracle/history.rs`.
