# `network update` placed new routers on a stopped worker

Noticed while fixing [evictions](evict-moves-routers-to-stopped-worker.md). In a test, 12 of 36 new routers went to a stopped worker.

**Cause.** The placement of an inventory took every member as a recipient.

**Fix.** It leaves out stopped workers, and is repeated if they change before a version number is reserved. Using the current states
alone would be wrong: workers acknowledge a version and an epoch, and a new leader would derive another placement for both. So the
reservation archives the stopped workers. The first inventory still uses all workers.

**Cost.** Loads stay uneven after the worker returns. One small record for each inventory that is deployed while a worker is stopped.

**Tests.** `crates/simulator/src/cluster_tests/inventories.rs`.
