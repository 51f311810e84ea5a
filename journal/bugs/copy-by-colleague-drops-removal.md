# A colleague's copy dropped a removal

Found by an independent test of 0.5.0.

**Symptom.** In a copy of a colleague's directory, the correction of a deployed rule deployed both forms of the rule.

**Cause.** The check for copies considered only rollouts by the same author.

**Fix.** A copy has the submissions of its original, and authors do not affect the base. See
[recorded-base.md](../recorded-base.md).

**Test.** `a_copy_has_the_base_of_its_original` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
