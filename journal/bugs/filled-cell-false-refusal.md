# Filling in an empty cell was refused

Found by an independent test of the core. Two links lacked `delay_us`. A change that filled in the first failed `max
delay_us` for the second.

**Cause.** The error named the first such row, and the versions were compared by the text of their errors.

**Fix.** The error is preexisting if any link of the base lacks the value. A new path over an empty cell still violates
`max`.

**Test.** `filling_in_one_of_two_empty_cells_passes` in `crates/analysis/tests/analysis/sweep_comparison.rs`.
