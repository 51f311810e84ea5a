# A merge revived the entries of an inlined file

Found by an independent test of 0.5.0. One author removed the rule that read a prefix file, and another replaced that
rule with a copy of the entries. The merge denied them again.

**Cause.** Only the merge of two syntax trees recorded removals, so a dropped file and a bgpq4 list had none, and
nothing followed a reference.

**Fix.** The search of `merge-revives-rule-moved-to-list.md` covers every changed file, and expands the definitions and
files that a removed rule named. It also finds a copy of a list from which the other side removed an entry.

**Test.** `a_removed_use_of_a_list_conflicts_with_a_copy_of_its_entries` in `crates/merge/tests/policies.rs`.
