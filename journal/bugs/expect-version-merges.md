# `--expect-version` merged

Found by an independent test of 0.5.0.

**Symptom.** A rollout with `--expect-version` was merged if the outdated part of the directory had no edit.

**Cause.** The check applied only to an edited part.

**Fix.** It applies to the policy and the inventory, edited or not.

**Test.** `an_expected_version_covers_the_part_without_an_edit` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
