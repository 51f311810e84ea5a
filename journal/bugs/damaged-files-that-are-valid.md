# Three damaged files are also valid ones

Found by independent tests of 0.5.0 and of its fixes. A reader sees only the bytes, and each of these has a correct reading.

| damage | the same bytes |
|---|---|
| `a,b,1,500` means a delay of 1500, before a column that has numbers | a delay of 1 and a metric of 500, as `pull` writes them |
| an RPKI export in CSV ends between two rows | the export of a validator with fewer records: the format has no count or end mark |
| `a,"new` and `b, rack 19"` are two unlinked routers | one note, of the form of `a,"1 Main Street` and `Oslo, Norway"` |

What differs from a valid file is refused already: a row that is too long, an export that ends inside a row, and a swallowed
router that has a link or a prefix. An export in JSON shows any truncation.

**Decision.** A valid file is read by its format, and the manual says so for the first two. A warning for the first would appear for
almost every inventory. The third is rare in valid files, so it gets a warning, which quoting every cell of the row removes.
