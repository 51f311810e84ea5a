# A directory that 0.5.0 pulled was refused for a note that resembles a row

Found by an independent check of the fixes for stray quotes. `pull` and `rollout` refused an unedited directory in which a note of
several lines ended in `fra,lon`.

**Cause.** Such a row now needs every cell quoted, and 0.5.0 quoted only the note.

**Fix.** The base has the note as one cell, so it is no pair of stray quotes. If the files are invalid, the client quotes the rows with
such a note, and `pull` writes them so.

**Test.** `a_note_that_resembles_a_row_needs_no_quotes_in_a_directory_of_format_1`.
