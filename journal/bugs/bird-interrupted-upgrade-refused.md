# An interrupted export over a directory of 0.5.0 could not be repeated

Found by an independent test of the fixes after 0.5.0. If the first export after the upgrade started a generation and
failed midway, its repeat called the written files edited, even with `--force`.

**Cause.** Format 2 of `export.json` has no section hashes, and the written files no longer had their file hashes.

**Fix.** The upgrade computes the section hashes from the unedited files, and stores them before any router file is
replaced. That reads each file once more.

**Test.** `an_interrupted_export_over_format_2_can_be_repeated`.
