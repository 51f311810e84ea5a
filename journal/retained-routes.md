# A returning worker keeps its routes

## Problem

A worker that restarted every 20 s made a rollout of one rule take 9 to 25 s instead of 0.4 to 0.8. The rollout waited for the worker's return, which cost 90% of a convergence from empty
tables: its peers went back to their routes from before the loss, but advertised all of them again. A worker that was only paused dropped its routes too.
The limit of a return is the time to build one model, since no route has changed.

## Options

| option | |
|---|---|
| Commit without the returning host | The others must first converge without it, which costs as much as the return. |
| Commit without a prepared table during a recovery | It meets P4, but `deployed` would no longer mean that the version has converged and passed its audit. |
| Admit a worker only once its table is built | After a restart of all nodes, the first ones would converge without the others. |
| **Keep the routes** | Checkpoints already have an id that is equal on all shards of a run, and peers with equal ids exchange nothing. |

A paused worker keeps its last checkpoint in memory. For a restart, a thread appends each stable state to a file, as the lanes that differ from the previous one.
Whole blocks would be simpler, but a customer's prepend changes one route in every block. The file is not synchronized, so it delays no write of the database.

Four things had to follow:

- The checkpoint from before an outage now passes from version to version, so a return after rollouts costs only their changes.
- A run that handles the loss yields to a peer that returns with the right id, at any time. The rule that protects a run from a worker that keeps crashing still holds for any other.
- The leader deferred the return of a host once a prepare had taken 5 s. The first run, on a machine with a load of 150, met that: the others then converged without the host, and a rollout
  took 62 s. Only a second restart during one prepare is deferred now.
- The deferred host had converged alone and stored that. The routes of an outage no longer replace those from before it, unless the configuration has changed.

Stored routes are no pure function of the configuration. Which arcs are unfiltered is learned from the first model of a process, and decides what has been exported. The file therefore has that list.

Restored blocks are audited like any that a run has closed: their digests and the peers' paths at once, and their weights in turn.

## Measurements

On 136 one-core machines at the largest size, in seconds, one run each. The earlier figures are from [other machines](planes.md#where-the-time-goes).

| | before | now | of which |
|---|--:|--:|---|
| a killed host starts again, until a complete `audit` | 11.2 | **5.1** | its model and routes 2.7, the convergence 0.2 (was 5.0), the audit's job 2.1 |
| all nodes restart, until a complete `audit` | 24.0 | **11.1** | models: half 2.8, 90% 4.1, last 6.4; the convergence 0.3 (was 7); the audit's job 4.3 |

In another run, one host was killed every 20 s and started 2 s later. Rollouts that did not meet its outage took 0.5 to 1.0 s, as without it. One that did took 4.5 s: the outage 2.3,
the model and the stored routes 1.8, and the rollout itself 0.4. A wide edit took 15.4 s, of which 5.3 were the return.

With 4 workers and a BGP policy of 3,000 rules, on one machine with a load of 70 to 110, the same restarts gave 27 rollouts a median of 0.9 s and a maximum of 9.4. Eight without restarts had 0.75 and 3.6.
A network update took 14.7 s against 13.2 in one pair of runs, and 20.6 against 9.1 in another.

With 16 workers in one plane, a return takes 29 s of CPU for routing and sockets, where the loss takes 390. The file has 90 MB for each worker there, and 7 MB with 34 planes.

## What remains

- A rollout still waits for the outage, so one that meets it takes more than three times as long.
- The file follows a change of the network with a short delay. A worker that is killed in between returns without routes. On a machine with a load of 125 to 150, such a return took longer than
  the 18 s to the next kill, and three of five rollouts took 17 to 40 s. Storing a prepared table's routes before its commit would close that window.
- `add-worker` and `evict` still converge the plane from empty tables. Continuing from the old routes would save at most 35%, since the shards would advertise them all again.
  The old owner of a router has to hand its routes to the new one.
