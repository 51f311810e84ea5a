# A rule that both sides removed conflicted with an unrelated use of its region

Found by an independent check of a history under faults. Two edits removed one `deny` for a region, and one of them also
added a delay for that region and another prefix. The second was refused as a conflict. Release 0.5.0 merges them.

**Cause.** `moved_terms.rs` took any new use of a removed term for a move or a rewrite of the removed rule, which a merge would restore.

**Fix.** A `deny` rule and a branch of an `if` with only arithmetic actions are no rewrites of each other, unless their conditions
are equal. The whole `if` counts, because `if not C then add 1 else prohibit` is a `deny C`. Requiring a common prefix too would miss
a rule that moves into another by adding only its region.

**Test.** `crates/merge/tests/common_removals.rs`.
