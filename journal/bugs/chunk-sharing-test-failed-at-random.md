# A test of chunk sharing failed at random

Found by CI. `an_edit_has_the_chunks_of_its_string_and_shares_most` failed 9 of 20 runs, on code that is unchanged since
0.5.0.

**Cause.** It allowed 10 new chunks for any random edit. Of 8,000 insertions, the most was 4 with short lines and 7 with
lines of 100 entries. In one line of 1.3 MB it was 13, and 347 insertions exceeded 10: with no line end, boundaries
realign only by chance. The text was always right.

**Fix.** The bound stays for texts with line ends, and every other assertion stays for all texts. For one long line, a
deterministic test bounds the median at 2, the 95th percentile at 10 and the maximum at 13, which is weaker for the
worst edit. Cutting long lines earlier might meet the old bound, but it moves the boundaries of stored chunks and only
saves space. It was not tried.
The new test only inserts, so none bounds a deletion in one long line.

**Test.** `nearly_every_edit_of_one_long_line_shares_most_chunks`.
