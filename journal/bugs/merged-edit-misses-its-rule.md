# A merged entry was in a list that its rule no longer read

Found twice by an independent test of concurrent edits.

**Symptom.** Ada added a prefix to `blocked`. Bob had inlined that list and left its definition, or had renamed it and given its
name to another list. The merge deployed, and the prefix stayed routed.

**Cause.** Definitions and files were aligned by name, and nothing checked which rules used them.

**Fix.** `detached_edits.rs` reports a conflict if the merged policy does not use an edited definition, or if the other side
copied all its entries elsewhere and removed a use of it or the originals.

**Cost.** Each merge parses the base too. An edit of a list conflicts with the removal of its only rule.

**Test.** `an_edit_of_a_list_conflicts_if_its_rules_no_longer_read_it` in `crates/merge/tests/policies.rs`.
