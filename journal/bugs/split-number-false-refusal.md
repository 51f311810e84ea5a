# Two adjacent numbers were refused as one

Found by an independent test of 0.5.0. `500,100` above `300,2.5`, a NetBox cable with the label 101, and quoted cells
were all refused.

**Cause.** Decimals made a column count as text, only 100 rows were sampled, and quotes were invisible to the check.

**Fix.** Any number in the column, in any row, makes it a column of numbers. Quoted cells are exempt, and so are
NetBox's tables, which a program writes.

**Test.** `adjacent_numbers_are_two_cells_if_quoted_or_in_a_column_of_numbers` and
`exported_table_may_have_a_numeric_label_after_its_id`.
