# A mistyped `link_number` readdressed another link

Found by an independent test of 0.5.0. The unedited link that had the number got a new one, and so addresses that no
interface had.

**Cause.** A given number removed its record from the matching, so the row of that record counted as new.

**Fix.** The rows are also matched without the given numbers. A row that would lose its number, and has no
`link_number`, refuses the export.

**Cost.** A deliberate exchange needs a number on both rows.

**Test.** `a_given_number_does_not_displace_another_link` in `crates/metaroute/tests/bird/updates.rs`.
