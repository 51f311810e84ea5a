# Stray quotes swallowed rows that omit their empty cells

Found by an independent test of the clients and connectors. Two links became part of a note, with exit status 0.

**Cause.** A quoted line counted as a row only if it had a cell for every column.

**Fix.** A line inside the quotes counts as a row if its cells reach the column of the quote.

**Test.** `ambiguous_rows_are_refused`.
