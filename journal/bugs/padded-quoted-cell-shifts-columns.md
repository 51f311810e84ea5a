# A space before a quoted cell shifted the columns

Found by an independent test of 0.5.0. In `a, b, "leased, wave",` the next column got `wave"`, and the link counted as
drained.

**Cause.** The CSV parser recognizes a quote only as the first byte of a cell.

**Fix.** The reader swaps the quote with the first byte of padding, which keeps all offsets. Cells are trimmed anyway.

**Test.** `padding_may_precede_a_quoted_cell`.
