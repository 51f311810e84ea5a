# The language server missed changes of an RPKI export

Found by an independent test of 0.5.0. Emptying `vrps.csv` gave no diagnostic until the next message.

**Cause.** It watched only `.mr` and `.txt` files.

**Fix.** It watches all files, because a dependency can have any name.

**Cost.** Any change in the workspace makes it read the sources again. It checks them only if they differ.

**Test.** `files_of_any_name_are_watched` in `crates/metaroute/tests/editor.rs`.
