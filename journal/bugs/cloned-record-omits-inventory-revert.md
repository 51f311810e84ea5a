# A clone of a pulled directory omitted a reverted inventory

Found by an independent test of pulled directories.

**Symptom.** With the record in version control, one clone deployed a link metric. The next clone restored the metric and
added a rule. Its rollout exited with 0, and the metric stayed. 0.5.0 refused it.

**Cause.** The client omits an inventory that has its pulled hash, and the leader looked for other possible bases only of
submitted parts.

**Fix.** `check_omitted_inventory` refuses the rollout as ambiguous if the result depends on another possible base.

**Cost.** One more search of the edit records since the pull (not measured). After a copy deploys an inventory, its original
needs a `pull`.

**Test.** `a_record_that_is_older_than_its_files_drops_no_reversal_in_the_inventory` in
`crates/metaroute/tests/cluster/checkouts/`.
