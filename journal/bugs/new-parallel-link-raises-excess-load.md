# A new parallel link that made an overload worse was accepted

Found by an independent test of the gate, in [the fix for relieving links](relieving-parallel-link-refused.md). Links of 100
and 10,000 Mbit/s shared 400 Mbit/s. A new, preferred link of 210 Mbit/s took all of it and passed, although the load over
capacity rose from 100 to 190 Mbit/s.

**Cause.** The new link's 190% was below the thin link's 200%, and the load between the routers was unchanged. Nothing
counted the load that left a link with spare capacity.

**Fix.** The sum by which the parallel links exceed the limit must not rise either.

**Test.** `new_parallel_link_that_raises_the_excess_load_is_an_overload` in `crates/metaroute/tests/gate.rs`.
