# A tab-aligned prefix table gave the wrong origin

Found by an independent test of the fixes after 0.5.0. A row with as many tabs as the header, in other positions, was read by
position.

**Cause.** An equal number of cells counted as equal alignment.

**Fix.** The cells under the padding of the header must be empty too.

**Test.** `white_space_may_align_the_header_and_the_rows_differently`.
