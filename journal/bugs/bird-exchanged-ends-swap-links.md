# Rows written from the other end exchanged their links

Found by an independent test of 0.5.0. `a,b,10,20` and `a,b,20,10` were rewritten from `b`, and BIRD took the costlier
link.

**Cause.** Cells were compared as written, whatever the direction of the row.

**Fix.** Cells are normalized to one direction. `export.json` stores each row's `router`. For an older file the
direction is that of an unchanged row, or else that of the link's first export.

**Cost.** `export.json` has format 3, which earlier releases refuse.

**Test.** `rows_written_from_the_other_end_change_no_file` and `a_manifest_of_format_2_keeps_its_link_numbers` in
`crates/metaroute/tests/bird/updates.rs`.
