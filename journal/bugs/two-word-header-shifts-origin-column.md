# A column name of two words shifted the origin

Found by an independent test of the fixes after 0.5.0. Under `Prefix  Next Hop  ASN  Peers`, `import` took the number of
peers for the origin. A space in an earlier cell, or an empty cell, did the same.

**Cause.** `Header` counted words, and accepted a row with fewer words than the header.

**Fix.** If other columns precede the origin, an aligned row is read by position. Any other row needs one word for each
name. Refusing only short rows was not enough: a later cell of two words restores the count.

**Limit.** In a table with single spaces throughout, an unknown name of two words and a later cell of two words still
cancel out. Those are also the bytes of a valid table with one more column.

**Test.** `column_name_of_two_words_does_not_shift_the_origin` and
`unaligned_row_is_refused_if_its_origin_could_be_another_word`.
