# Queries on files accepted an ambiguous `isolate`

Found by an independent test. With the regions `x` and `X`, which the policy reads as two symbols, `diff`, `explain` and
`sweep` accepted `isolate region=x`, which selects both. `simulate` refuses it.

**Cause.** These commands applied `--events` before they knew the policy, so they never validated the script.

**Fix.** They validate each `isolate` against the policy.

**Cost.** One more compilation of the policy, if the events have an `isolate`.

**Test.** `commands_on_files_refuse_an_isolate_that_selects_another_symbol` in `crates/metaroute/tests/what_if.rs`.
