# A canary disabled rules that spelled a symbol with a decomposed accent

**Found by** an independent test of the engine.

**Symptom.** A rule on `"Zürich"` in NFD did not match in a mixed network if the canary selected that router, or if the other
version used NFC. The routes were wrong, and the gate claimed that the network lacks the name.

**Cause.** `mix_version` interned the selected names and the symbols of both versions by exact text. A cell binds to one spelling.

**Fix.** The symbols of each version are normalized before they are joined. The gate compares unknown names in that form too.

**Cost.** A copy of the symbol table for each canary, and for each verdict with an unknown name. Not measured.

**Test.** `symbol_of_each_version_matches_in_either_unicode_form` in `crates/analysis/tests/analysis/canary.rs`.
