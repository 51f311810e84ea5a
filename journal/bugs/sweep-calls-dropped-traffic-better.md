# A filter that dropped all traffic made a failure "better"

Found by an independent test of the core. Both versions dropped the same 100 Mbit/s under the failure, yet the sweep
listed it as better or worse.

**Cause.** It compared what the failure adds on each side, and ignored what each drops with no failure.

**Fix.** A flow that the other side drops with and without the failure does not count. A first fix compared totals, which
[hid new losses](restored-traffic-hides-dropped-traffic.md).

**Test.** `failure_under_which_both_versions_drop_all_traffic_is_neither_worse_nor_better` in
`crates/metaroute/tests/failures.rs`.
