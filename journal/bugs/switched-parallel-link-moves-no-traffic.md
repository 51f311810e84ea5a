# Traffic that switched to an idle parallel link was not counted as moved

Found by an independent check of parallel links and sweeps. A change moved 500 Mbit/s to a backup link between the same
routers, and `moved_mbps` was 0. The loads and the verdict were right.

**Cause.** `sum_rebalanced_rate` skipped a prefix if each arc shared traffic with the same arcs as before, even if a router
now selected another of them.

**Fix.** The comparison of paths already visits each demand whose arcs change. It now records the prefixes of those that keep
their routers, and `sum_rebalanced_rate` adds them. Removing the shortcut instead would walk every prefix in each verdict on a
network with unequal parallel links.

**Cost.** A second walk of the demands of those prefixes only.

**Test.** `switch_to_an_idle_parallel_link_moves_its_traffic` in `crates/metaroute/tests/failures.rs`. In a single run against a
separate shortest-path model, 355 random edits of policies and inventories gave 14 wrong values before the fix, and none after it.
