# Traffic that switches to an idle parallel link is not counted as moved

Found by an independent check of parallel links and sweeps. A change moves 500 Mbit/s to a backup link between the same
routers, and `moved_mbps` is 0. The loads and the verdict are right.

**Cause.** `sum_rebalanced_rate` returns 0 if each arc shares traffic with the same arcs as before, even if the router
now selects another of them.

**Fix.** None yet. Removing that shortcut would walk every prefix in each verdict on a network with unequal parallel
links, so the fix should walk only those whose tables differ.

**Test.** `switch_to_an_idle_parallel_link_moves_its_traffic` in `crates/metaroute/tests/failures.rs`, which is expected
to fail.
