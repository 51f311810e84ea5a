# An address of several lines was refused as stray quotes

Found by an independent test of the fixes after 0.5.0. A quoted cell with a line such as `Main Street 1,` or `EUR 1,500`
was refused. 0.5.0 read it.

**Cause.** `check_quotes` took any quoted line with a comma and no space after it for a short row.

**Fix.** A short row has no space inside a required cell, and the closing quote must be in a row too. A row whose cells
are all quoted is exempt, so written files read back.

**Test.** `multiline_prose_may_have_a_comma_without_a_space` and `written_cell_may_have_lines_that_resemble_rows`.
