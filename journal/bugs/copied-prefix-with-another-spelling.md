# The check for a copied policy compared prefixes as text

An independent check of the merge fixes noticed it in the code. A copied prefix that was respelled, such as `2001:DB8:0::/48` for
`2001:db8::/48`, was no common addition, so the files were merged with no question about their base. And a prefix of the base that both
sides respelled counted as one.

**Cause.** `common_additions.rs` kept each prefix as it was written.

**Fix.** It parses and formats each prefix. Nothing of this is stored.

**Test.** `two_spellings_of_a_prefix_are_one_entry_of_a_common_addition`, which failed without the fix.
