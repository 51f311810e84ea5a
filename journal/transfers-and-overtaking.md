# Large transfers, and long jobs

## Problems

On 96 one-core machines the first dry run of a 31 MB policy never finished, and the leader sent 310 GB. Each request carried
the policy, directives queued behind it, leases expired, and the scheduler cancelled and resent every slice.

On one machine, in a network namespace with the controllers' ports capped at 80 Mbit/s by `tc`, 12 workers and a new policy of 12 MB:

| | outcome | sent by the controllers |
|---|---|--:|
| before | refused at the timeout of 60 s | 596 MB |
| after (unoptimized build) | deployed in 9.9 s | 12.4 MB |

Separately, one expensive verdict occupied every worker, and continued after its client had gone.

## Transfers

| option | outcome |
|---|---|
| Longer timeouts. | Not built. The leader would still send one copy for each worker. |
| Relay between neighbors in the placement, as before. | Replaced. The first dry run has no placement, a relay passed on nothing until it had the whole blob, and after 0.5 s everyone asked the leader. |
| A tree over the responsive workers, whose relays fetch on demand. | Kept. It needs no session, and works when only some workers need the blob. |
| A second connection for data. | Not built. Two lanes on one connection, with `TCP_NOTSENT_LOWAT`, need no further handshake or failure handling. |
| Repeat a chunk request, or a job, after a timeout. | Replaced. A timeout cannot tell slow from lost. A probe in the same lane as the data can, and so can a list of jobs that echoes the last directive. |

A wrong guess: the simulator's first model of an uplink was one queue for all receivers. A second child then waited 2 s behind
the first child's window, took its parent for dead, and the leader sent 3.8 copies. TCP shares a link between connections, so
the model was changed, not the protocol. A link with seconds of first-in-first-out buffer would still cost the leader such copies.

## Long jobs

| option | outcome |
|---|---|
| Pass a token and a `Result` through every stage. | Not built. A flag of the thread, and unwinding, changes no signature and lets no partial result reach a cache. |
| Suspend a long job where it polls. | Not built. It may hold a lazily computed part of a model that the next job needs. |
| Abort a long job and run it again later. | Not built. A burst of jobs that are slightly longer than the time slice would take up to twice as long. |
| Start the next job beside it, on threads of its own. | Kept. The kernel shares the cores. The time slice doubles with each long job, so their memory grows logarithmically. |
