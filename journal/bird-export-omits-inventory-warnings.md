# `export bird` hid warnings about the inventory

Found by an independent test of the clients and connectors. A misspelled column removed a rule from the filters with no
warning.

**Cause.** Only the compiler's warnings were printed.

**Fix.** Those of binding the network are printed too.

**Cost.** The network is bound twice.

**Test.** `warns_of_a_missing_column` in `crates/metaroute/tests/bird/refusals.rs`.
