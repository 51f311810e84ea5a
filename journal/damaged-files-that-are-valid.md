# Three damaged files are also valid ones (open)

Found by independent tests of 0.5.0 and of its fixes. A reader sees only the bytes, and each of these has a correct reading.

| damage | the same bytes |
|---|---|
| `a,b,1,500` means a delay of 1500, before a column that has numbers | a delay of 1 and a metric of 500, as `pull` writes them |
| an RPKI export in CSV ends between two rows | the export of a validator with fewer records: the format has no count or end mark |
| `a,"new` and `b, rack 19"` are two unlinked routers | one note, of the form of `a,"1 Main Street` and `Oslo, Norway"` |

What differs from a valid file is refused already: a row that is too long, an export that ends inside a row, and a swallowed
router that has a link or a prefix. An export in JSON shows any truncation.

**Tests.** These are expected to fail: `a_split_number_before_a_column_of_numbers_is_not_silently_misread`,
`rpki_export_that_ends_between_two_rows_is_refused` and `stray_quotes_do_not_silently_join_two_unlinked_routers`.
