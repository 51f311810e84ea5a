# `pull` wrote an inventory that no command could read

Found by an independent test of 0.5.0. A semicolon-separated `10;417` was written as `10,417` and refused as one number
or two cells. Merges of that inventory failed too.

**Cause.** The writer never checked its output, and the reader could not tell quoted cells from bare ones.

**Fix.** A quoted cell is never part of a split number. The writer reads its text again, and quotes every cell if the
reader refuses it. Quoting every such pair would have changed files that were fine. The cost is one more scan of each
written file.

**Test.** `written_files_parse_to_the_same_network`.
