# An RPKI export that ended inside a row was accepted

Found by an independent test of 0.5.0. The entries after the cut were missing, with no error.

**Cause.** The cells after the third are not read, and a row may omit its last cells.

**Fix.** A new submission without a final line end is refused if its last trust anchor or expiry time is missing, or only
the start of those above it. Requiring the line end would refuse a complete export that passed through `$(cat ...)`.

**Limit.** A cut between two rows leaves a valid export. A cut in the last cell of the first row, or of the first row of a
trust anchor, has nothing to be compared with.

**Test.** `rpki_export_that_ends_inside_a_row_is_refused` cuts a row at every byte.
