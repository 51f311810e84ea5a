# `avoid` exempted a relabeled router

Found by an independent test of 0.5.0. A router moved out of the avoided region, so its packets entered and left that
region. The change passed.

**Cause.** The avoided set was the union of the matches in both versions. A path may start inside the set, so a larger
set is not stricter. The model of the property test used the union too.

**Fix.** `Avoidance` keeps the set of each version, and a path must cross neither.

**Cost.** Two passes if the sets differ.

**Test.** `avoid_judges_the_new_paths_under_the_cells_of_each_version` in `crates/metaroute/tests/gate.rs`.
