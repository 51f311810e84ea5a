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

While a worker with routers is down, the digests cannot be compared.

## A change of leader

At first the mismatch was only in the leader's memory, on the reasoning that the workers had been told to rebuild. But a rebuild
need not correct the fault, and a new leader could then commit a rollout on wrong tables before its own recheck ended.

| option | outcome |
|---|---|
| Workers repeat the mismatch in their statuses. | Not built. It is lost if the workers restart with the leader, and a late status could revive a resolved one. |
| Every new leader holds rollouts until its first recheck. | Not built. Each election would delay rollouts by a run from empty tables, and without limit while a worker is down. |
| An archive record in the log. | Built. It needs no new format, and `status` shows a mismatch only once it is stored. |
