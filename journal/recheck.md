# Checking the running network against empty tables

## Problem

A commit requires equal digests of the dry run and the prepared tables. Both are repaired from old routes by one `Difference`,
so a change that it misses gives two equal, wrong digests. The recheck from empty tables saw only the caches of dry runs.

## Options

| option | outcome |
|---|---|
| Converge from empty tables before each commit. | Not built: it would put the cost that repair avoids back into every rollout. |
| Compare each route of the running tables. | Not built: slices are by destination and tables by router, so every route would cross the network. |
| Return each slice's digest, and compare their sum with the digest in the workers' statuses. | Built. It adds eight bytes to a job that already ran. |

The digest does not say which side or which worker is wrong, so all workers rebuild and the recheck runs again. Events use the
same repair, but a run from empty tables after each injection would keep the cores busy, so they are compared once a minute.

The mismatch is not in the log. A new leader can commit a rollout before its first recheck ends, but by then the workers were
told to rebuild. While a worker with routers is down, the digests cannot be compared.
