# `import` refused prefix tables that it had read correctly

Found by an independent check of [an earlier fix](two-word-header-shifts-origin-column.md); no release has it. Of 900
generated tables, 64 were newly refused, most of them right-aligned or written by `printf`.

**Cause.** Positions were taken after the indentation was trimmed. A cell that exceeded its column made a row unaligned.
`Next Hop` now counted as one word, which left no room for a space in a later cell.

**Fix.** Positions include the indentation. A row also fits if each cell takes the greater of its column's width and its
own, or if it is aligned and has further words in other cells.

**Limit.** 20 of the 900 stay refused, such as one with `Origin` and `Registry AS`, which has the form of `Peer AS`.

**Test.** `right_aligned_and_overflowing_rows_are_read`.
