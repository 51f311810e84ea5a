# A filter that dropped all traffic made a failure "better"

Found by an independent test of the core. Both versions dropped the same 100 Mbit/s under the failure, yet the sweep
listed it as better or worse.

**Cause.** It compared what the failure adds on each side, and ignored what each drops with no failure.

**Fix.** One side's excess counts only as far as its total under the failure is higher too. A new loss that other
restored traffic offsets is still listed, for its lost routes.

**Test.** `failure_under_which_both_versions_drop_all_traffic_is_neither_worse_nor_better` in
`crates/metaroute/tests/failures.rs`.
