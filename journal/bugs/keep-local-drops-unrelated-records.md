# `pull --keep-local` dropped records that were in no conflict

Found by an independent test of 0.5.0. After a conflict of one RPKI record, the whole local file was kept, and the next
rollout removed a colleague's other records.

**Cause.** `merge_records` returned either a text or one conflict.

**Fix.** It returns the merged records and each conflict. Only the deployed records of a conflict are left out.

**Test.** `a_conflict_of_records_keeps_the_other_records_of_both_sides` in `crates/merge/tests/policies.rs`.
