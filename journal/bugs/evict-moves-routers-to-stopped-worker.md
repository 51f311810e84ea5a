# An eviction moved routers to a stopped worker

Found by an independent test of operations. The routers stayed down although other workers ran.

**Cause.** The placement knew only the members, not their states.

**Fix.** Only running workers receive routers, unless none runs. A new leader first waits for the workers' statuses.

**Cost.** The loads stay uneven after the stopped worker returns. `network update` had [the same bug](inventory-places-routers-on-stopped-worker.md).

**Test.** `evict_moves_no_router_to_a_stopped_worker` and `routers_of_an_evicted_worker_move_only_to_recipients`.
