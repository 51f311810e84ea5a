# Reading files that could mean two things

The CSV reader and the importers gave wrong networks with exit status 0. For each kind the choice was to read the file
correctly, to refuse it, or to assume a value and list it.

## CSV

A cluster stores the parsed `Network`, not its text. A stricter parser therefore cannot affect stored inventories, but a
stricter `bind` can.

**Spreadsheet errors.** Refusing `#N/A` while parsing would reject a file for a column that nobody reads. Refusing it in
`bind` would stop a stored inventory that has a region `#N/A`. A flag outside the encoding would make a parsed and a stored
copy of one network behave differently. So the parser marks such a cell with a leading space, which no trimmed cell has, and
`bind` refuses only marked cells. The encoding is unchanged.

**Unicode.** The whole text is normalized once; an ASCII file costs one `is_ascii`. That alone would have broken a policy
and an inventory that both use decomposed accents. Quoted symbols, router lookups, isolates and selectors therefore compare
normalized text.

**Ditto marks** make valid CSV: one cell that spans two rows. Refusing every multi-line cell would reject addresses and
comments. A cell is refused if both quotes stand alone in their columns, or if two of its record's lines each have the shape
of a whole row.

**`1,500`.** Refusing every such pair of cells rejects `delay_us,metric` = `1,500`. Refusing it when the second column is
undeclared rejects the same file for any policy that ignores `metric`. The first 100 rows now decide which columns hold
numbers and how long a row is. One form is still read as two cells: the row omits its trailing cell, and the next column has
an ordinary name and otherwise only numbers or nothing. A correct file can have exactly those bytes.

**Cost.** `benchmark_network` loaded the default generated network 15 times on one thread of a busy machine, alternating the
two versions. CPU time before and after was 1,660 and 1,568 ms, 1,579 and 1,576 ms, and 954 and 868 ms. The median wall time
of a load was 104 and 115 ms, 111 and 116 ms, and 63 and 74 ms. The two measures disagree, so a cost of about 10% is possible.

## Import

Real files corrected several guesses.

| guess | what the files showed |
|---|---|
| REPETITA's delays have one unit. | The Topology Zoo files have 1913 for New York to Chicago. The DEFO and Rocketfuel files have Rocketfuel's milliseconds (4 for San Jose to Anaheim). The edge labels differ. |
| SNDlib links are undirected. | 5 of the 26 instances list every link in both directions. The other 21 have no opposite pair. |
| SNDlib's native `longitude, latitude` are degrees. | Many are pixels, and `india35` has grid positions within the range of degrees. Those are all integers. |
| Rocketfuel weights can be recognized by their fractions. | Both sample files have halves, but a file of integer weights would be misread, so the file name decides. |
| A NetBox cable export is `links.csv` with other headers. | Of the 108 cables in NetBox 4.7's demo data, 26 join two routers, 26 carry power, 26 end at a provider, and 30 form 12 links through panels and circuits. Header aliases would have made routers of panels and PDUs, so `links.csv` refers to `import` instead. |
