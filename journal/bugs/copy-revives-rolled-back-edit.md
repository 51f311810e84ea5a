# A copy revived a rolled-back edit

Found by an independent test of 0.5.0.

**Symptom.** A rollout from a copy of a directory deployed a rolled-back rule again.

**Cause.** The copy had a new ID, and the check for copies was skipped if the pulled version equaled the newest.

**Fix.** A copy has the submissions of its original. For records of earlier releases, the check for an ambiguous base also
runs if no merge is needed. See [recorded-base.md](../recorded-base.md).

**Test.** `a_rewritten_record_revives_no_rolled_back_edit` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
