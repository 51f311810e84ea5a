# A shadowed edit merged through parameters, or through the last `else`

Found by two independent tests of merges.

**Symptom.** Nested prefixes were added to `drained` and `preferred`, both edits deployed, and one had no effect. The `if` got
its lists as parameters, or the second `if` was in a call, `do` or `match` of the last `else`.

**Cause.** The search read each `if` as it was written, and followed its last `else` only to another `if` or a name.

**Fix.** It first inlines, in all three versions, each call that either edit affects (`expansion.rs`). It then follows the last
`else` through `do`, `match` and names (`branches.rs`). A row of a `match` is a branch for conditions on its attribute.
Comparing rows with every condition was not built: each new bogon would conflict with each edit of a customer's row.

**Cost.** A merge parses the affected definitions again, once for each level of calls. Over 16 MiB of inlined text is a conflict.

**Test.** `additions_are_compared_through_parameters_and_through_the_last_else` and
`a_row_of_a_match_is_compared_with_conditions_on_its_attribute` in `crates/merge/tests/policies.rs`.
