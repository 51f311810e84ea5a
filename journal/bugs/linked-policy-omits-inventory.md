# A linked policy had no record

Found by an independent test of 0.5.0.

**Symptom.** If the root file was a symbolic link, a rollout had no base and omitted the edited inventory.

**Cause.** The search for the record started at the target of the link.

**Fix.** It tries the directories of the given path first, then those of the target.

**Test.** `a_linked_policy_has_the_base_and_the_inventory_of_its_directory` in
`crates/metaroute/tests/cluster/checkouts/bases.rs`.
