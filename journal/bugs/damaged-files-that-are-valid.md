# Three damaged files are also valid ones

Found by independent tests of 0.5.0 and of its fixes. A reader sees only the bytes, and each of these has a correct reading.

| damage | the same bytes |
|---|---|
| `a,b,1,500` means a delay of 1500, before a column that has numbers | a delay of 1 and a metric of 500, as `pull` writes them |
| an RPKI export in CSV ends between two rows | the export of a validator with fewer records: the format has no count or end mark |
| `a,"new` and `b, rack 19"` are two unlinked routers | one note, of the form of `a,"1 Main Street` and `Oslo, Norway"` |

What differs from a valid file is refused already: a row that is too long, an export that ends inside a row, and a swallowed
router that has a link or a prefix. An export in JSON shows any truncation.

**First decision.** A valid file was read by its format, and the manual said so. That was wrong to stop at: the bytes of one row or one file have no more
evidence, but the other rows and the deployed version do. The third case gets a warning, which quoting every cell of the row removes.

**`1,500`.** A split number adds a cell, so it hides only in a row that also omits its last one. The reader joins the pair, and tests whether each
shifted cell is of a kind that its column has. If so it warns, and refuses if the file shows that its author omits cells. Refusing in a file of
full rows was rejected, because `pull` of 0.5.0 wrote such rows. A test of the number's size would be a guess. Undetectable: a row with both mistakes, in a file that
has no other empty cell in that column.

**RPKI.** The gate compares the number of entries with the base's.

| option | result |
|---|---|
| Refuse if every entry after the new last one is gone. | Finds small cuts too, but needs the validator's order, which differs between validators. Not built. |
| Accept only JSON. | Breaks every policy with a CSV export. |
| **Refuse if it shrinks by over 2% and at least 100 entries.** | Chosen. The limits are a judgment, not measured on real refreshes. It also finds the outage of a trust anchor. Undetectable: a smaller cut, and a first export. |
