# `export bird` hid warnings about the inventory

Found by an independent test of the clients and connectors. A misspelled column removed a rule from the filters with no
warning. `diff`, `explain` and `sweep` on files were silent too.

**Cause.** They never printed the warnings of binding the network.

**Fix.** All four print them on standard error, with the compiler's.

**Cost.** The network is bound once more.

**Test.** `warns_of_a_missing_column` in `crates/metaroute/tests/bird/refusals.rs`, and
`queries_on_files_warn_of_an_unknown_name` in `crates/metaroute/tests/what_if.rs`.
