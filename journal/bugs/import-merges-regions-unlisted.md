# Two regions got one name

Found by an independent test of the clients and connectors. `Zone A+` and `Zone A-` both became `Zone-A`, unlisted.

**Cause.** Regions were compared after their names were sanitized.

**Fix.** They get unique names as routers do, and each change is listed.

**Cost.** Two spellings of one region that differ in punctuation are two regions.

**Test.** `different_regions_get_different_names` in `crates/import/tests/import/graphs.rs`.
