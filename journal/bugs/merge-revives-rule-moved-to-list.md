# A merge revived a rule whose prefix had moved to a list

Found by an independent test of 0.5.0. One author removed a `deny` rule, and another moved the prefixes of that rule and
of a second into a file. The merge was deployed, and denied the prefix again.

**Cause.** The merge recorded the code of each item that both sides removed, and looked for that whole item, or for
unchanged counts of all its words. An entry without its rule matched neither.

**Fix.** `source_merge/moved_terms.rs` replaces those records. It counts each literal under the keys of its enclosing
items, in the base, both sides and the result. If the result has more uses than the sum of both edits leaves, both sides
removed the same use. A new use of that literal, or of an overlapping prefix, is then a conflict. A rule with no literal
is identified by its names.

A diff of lines or tokens was not built: it aligns a prefix with its copy in the next rule. Wrong guess: that any word
of a removed rule may name a definition. The field in `n.a` then brought in the literals of `let a`. The cost is in
`merged-let-shadows-other.md`.

**Test.** `a_removed_rule_conflicts_with_a_move_of_its_entries` in `crates/merge/tests/policies.rs`.
