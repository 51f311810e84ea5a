# A sweep reported an overload for a removed prefix

Found by an independent test of 0.5.0. Both versions had equal loads under a failure, which the comparison listed as
worse.

**Cause.** The sweep left out removed prefixes. Their demands still counted for the change, under the covering prefix.

**Fix.** The loads of removed prefixes are swept on the base. Leaving their demands out of both versions would hide a
real overload on the covering route.

**Cost.** One more pass over the removed prefixes that have demands.

**Test.** `sweep_counts_the_demands_of_a_removed_prefix_in_both_versions` in `crates/metaroute/tests/gate.rs`.
