# A rule that both sides removed conflicts with an unrelated use of its region

Found by an independent check of a history under faults. **Open.** Two edits removed one `deny` for a region, and one of them also
added a delay for that region and another prefix. The second was refused as a conflict. Release 0.5.0 merges them.

**Cause.** `moved_terms.rs` takes any new use of a removed term for a move or a rewrite of the removed rule, which a merge would restore.

**Fix.** None was tried. A narrower rule must still refuse a rewritten rule.

**Test.** `common_removal_merges_with_an_unrelated_rule_for_the_same_region` is expected to fail.
