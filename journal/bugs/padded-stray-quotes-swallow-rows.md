# Padded stray quotes swallowed rows

Found by an independent test of the fixes after 0.5.0. In a file with a space after each comma, the rows between `"new`
and `19"` became one note, with exit status 0. 0.5.0 read them as rows.

**Cause.** A quote after padding now opens a cell, but `check_quotes` took every cell that starts with a space for
prose.

**Fix.** After a padded quote, such cells count. A padded cell of several lines whose last line has a delimiter is
refused.

**Test.** `padded_stray_quotes_are_refused`.
