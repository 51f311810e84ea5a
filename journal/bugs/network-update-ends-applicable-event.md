# Removing a column ended an unrelated `link-set`

Found by an independent test of operations. A link lost its injected metric when `network update` removed the column
`ticket`.

**Cause.** The events in force join all values of one link, and each event was kept or dropped whole.

**Fix.** Each value of a `link-set` is kept or dropped separately.

**Test.** `removal_of_a_column_keeps_the_other_values_that_events_set`.
