# An unquoted `1,500` was silently read as two cells

Known before 0.5.0, and reproduced by an independent test of it:

```
router,neighbor,delay_us,metric
a,b,400,
a,c,1,500
```

**Cause.** The last row has two valid readings: a delay of 1500 with the empty cell omitted, or a delay of 1 and a metric of 500.

**No rule can separate them.** `pull` of 0.5.0 writes exactly these bytes for the second network. A rule sees only the bytes and
the policy, which need not declare `metric` and allows both delays. Any rule that refuses the file or reads 1500 therefore
breaks a correct inventory. Requiring full rows does not help, because this row is full.

**Fix.** The comma separates two cells, and the reader warns if the second column has nothing but such pairs and empty cells.
The warning names the file, line and value. Quoting either cell ends it, and files written now quote such rows. It is not
stored with the network, so the format is unchanged.

**Limit.** There is no warning if the column has another number, or such a pair in every row. `500,100` is ordinary there.

**Cost.** A rollout's verdict is built from the stored network, so the client parses a submitted inventory for the warning. Not
measured. Users of the API get it only from `verify`.

**Test.** `a_split_number_before_an_empty_column_is_not_silently_misread` and `each_command_warns_of_a_possible_split_number`.
