# A printed override was rejected

Found by an independent test of 0.5.0. A change replaced router `c` with `d`, and its refusal printed `from name=c,d`.
That override was an input error.

**Cause.** All values had to exist in the base, or all in the change. New assertions had the same rule.

**Fix.** A name is an error only if both versions lack it.

**Test.** `override_may_name_a_removed_and_an_added_router` in `crates/metaroute/tests/gate.rs`.
