# A prefix table aligned with tabs was misread

Found by an independent test of the fixes after 0.5.0. With two tabs after `prefix` in the header and one in a row,
`import` took the column after `asn` for the origin, or refused a table that 0.5.0 read.

**Cause.** `Header` counted each tab as a column, and required the rows to have the same kind of white space.

**Fix.** If the counts differ, the non-empty cells are matched with the named columns. A row that fits neither way is
refused. `as_num`, `aut-num` and `Autonomous System` name the origin too.

**Test.** `white_space_may_align_the_header_and_the_rows_differently`.
