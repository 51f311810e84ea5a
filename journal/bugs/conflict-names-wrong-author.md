# A conflict named the wrong version

Found by an independent test of 0.5.0.

**Symptom.** The refusal of an edit of version 6 named version 2 and its author.

**Cause.** The bisection included versions before the base, and a conflict can appear, disappear and appear again.

**Fix.** Versions before the base count only if the base is a submission that differs from its version. The 16 newest
versions are searched in order, and older ones by bisection, which finds a version that introduced the conflict, but not
always the last to do so.

**Cost.** Up to 16 more merges for a refusal.

**Test.** `a_conflict_names_the_newest_version_that_introduced_it` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
