# A line of a note was taken for a row that it cannot be

Found by an independent check of the fixes for stray quotes. A note with the line `fra,lon` was refused in `destinations.csv`, and one
with `#fra,lon` or `# fra,lon` in `links.csv` or `routers.csv`.

**Cause.** One cell that named a router made a line a row, whatever its other key was.

**Fix.** A prefix or destination must have the form of an address, and no key in the first column starts with `#`. In `links.csv`,
`fra,lon` is a valid row, so that note still needs every cell of its row quoted.

**Test.** `a_line_of_a_note_is_no_row_if_a_key_has_the_wrong_form`.
