# A word in the column `circuit` renumbered parallel links

Found by an independent test of the fixes after 0.5.0. Exchanging `working` and `protect`, or moving `TBD` to a new
link, silently moved the session names and default addresses to other ports. 0.5.0 kept the first and refused the
second.

**Cause.** `ParallelLinks::match_rows` took every value of `circuit` for an id that overrides the other columns.

**Fix.** A value without a digit overrides only quantities, so both edits are refused. A value such as `10G` still counts as
an id. Ignoring every value without a digit was tried first, and refused edits of circuits named by letters.

**Test.** `columns_that_indicate_different_links_are_refused`.
