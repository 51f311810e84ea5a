# Stray quotes swallowed rows if a note had a comma

Found by an independent check of [an earlier fix](stray-quotes-with-empty-last-cell.md). `a,b,"new` / `a,c,old, 19"` loaded
as one link. Of 306 generated files of links or destinations with stray quotes, 45 were accepted; before that fix, none was.

**Cause.** The comma added a cell, so the line was too long for a row, or its keys were in other columns.

**Fix.** A line is also a row if it becomes one when the cells after the quote's column count as part of the note.

**Test.** `stray_quotes_are_refused_if_their_notes_have_commas`.
