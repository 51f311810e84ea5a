# An eviction moved routers between the remaining workers

Found by an independent test of 0.5.0.

**Symptom.** With uneven loads, evicting a worker with 10 routers moved 13 others too.

**Cause.** Every placement filled each worker below half of the mean load, and an eviction raises the mean.

**Fix.** Only a worker that had no routers is filled, and never during an eviction. A standby worker that replaces an evicted
one takes all of its routers; left empty, it would be filled by the next change.

**Cost.** A `network update` that shrinks the share of a worker no longer rebalances, unless it leaves that worker no router.

**Test.** `uneven_loads_move_no_router_between_the_remaining_workers` in `crates/protocol/tests/placement.rs`.
