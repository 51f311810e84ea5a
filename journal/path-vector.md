# Paths between workers

## Problem

Workers exchanged weights only. Loops were prevented by lockstep rounds that held the offers of a class while any worker had
a withdrawal for it ([loop-freedom.md](loop-freedom.md)). That is no path-vector protocol, and its audit trusted each
worker's copy of the border. It also kept a whole weight for each border router and class, twice: 11 GiB on `transit`, where
most routers are on a border.

## What a path costs

| option | outcome |
|---|---|
| A slot for every router and class on every worker | On paper: 6,000 bytes a class on each of 8 workers, and 20,000 at the target size. Rejected. |
| Interned path segments, with a dictionary for each session | On paper: a third fewer path bytes, for state on both ends and a node to build for each hop. Rejected. |
| A hash of the path during the convergence, and the path at its end | A router could not refuse a path that contains it. Rejected. |
| **One varint slot a hop on the wire; one slot for each router on any received path at rest** | Built. Extending a path is a copy. The wire format has since changed: see [below](#paths-in-lanes). |

Every worker has the whole model, so a path determines its weight, and no weight is stored. That had three effects which were
not the aim:

- The stored state is valid in any weight layout, so a policy edit continues from it like an event.
- A path over a failed link has no weight, so a worker knows that it is stale before any withdrawal arrives. This is
  root-cause notification with no message, and a full withdrawal still costs one change a route without a barrier.
- `audit` recomputes each received weight from its path, independently of the sender.

A lost worker is not in the model, so its paths cannot be recognized in that way. The workers then start from empty tables.
The earlier repair had cost about as much (6.4 against 5.9 core-seconds on `carrier`), and dropping it removed the
resynchronization of sessions. A convergence is now a transaction: an abandoned view leaves the last stable state as it was.
That broke P2 at the target size, and was replaced: see [shard-repair.md](shard-repair.md).

## Asynchronous exchange against lockstep rounds

Both drive the same shards, in the commit "Send paths between workers, and converge asynchronously". The rounds there hold no
offers, so they are cheaper than the earlier ones. Seconds to prepare a policy that reranks every route of `transit`, with 8
workers on 8 cores, in three alternating runs (`benchmarks/running_network.py`):

| | lockstep | asynchronous |
|---|---|---|
| one machine | 11.8, 9.1, 9.8 | 9.5, 11.1, 8.4 |
| 30 ms added to each message between workers | 18.6, 18.6, 18.6 | 12.4, 13.3, 13.1 |
| one worker stopped for 30 of each 40 ms | 24.7, 25.0, 23.8 | 21.3, 20.1, 18.4 |
| the workers' core-seconds for that rollout | 114, 109, 109 | 149, 145, 129 |

The asynchronous exchange was kept. It is no faster on one machine, and with a slow worker it spends a quarter more processor
time on routes that the slow worker later beats. It also peaked 9% higher in memory.

Quiescence is detected by acknowledgments. Counting waves were rejected on paper, because they spin while a message is in
transit. With 3, 8 and 24 open groups, single runs took 10.1, 9.5 and 8.9 s, and 3.0, 3.8 and 5.8 GiB.

## Checking paths

The estimate for that rollout was 23 core-seconds of routing, and the first build took about 70. The guess had been that the
kernel would dominate. It had 5% of the profile; the rest was scalar work on about 1,100 advertisements for each class and
worker.

The first build walked each path on arrival, listed the hosted routers on it, and compared their ranks after each step. A
path that contains a router ranks after an earlier route of that router, so only a router whose route has got worse can
select one. Now only those routers inspect a path, and only the one that they select. The full check of each path runs once,
at the end, and stops at the first router whose path is already known.

Looking only for the selecting router itself on that path was too little. On a scattered placement, the loss of an origin then
cost 4.5 changes for each affected route, where the eager check had stayed under 4.2. The router now also refuses a path
through any other hosted router whose route has got worse than the advertised one.

## Paths in lanes

Encoding, merging and hashing paths were scalar loops over lanes and hops, which together cost about as much as the protocol. The
varints were replaced.

| option | outcome |
|---|---|
| A forest of (next hop, lane mask) pairs for each session | On paper: with 96 workers a session has a few routers, and each would repeat the backbone. Rejected. |
| The path as payload words of the kernel | On paper: it doubles every row, for the third of the routers that export. Rejected. |
| **A path as an integer with 1 to 9 bits a hop, in rows of 32 lanes** | Built. Extending or following a hop is one vector shift for all lanes that share it, and comparing two paths is one vector comparison. |

The checks are the same as before. The merge keeps the remainder of the path at each router, so two paths that meet are still compared
exactly. The sender's checksum traces its paths again from the next hops.

A byte costs a one-core machine 8 to 15 ns in its sockets, which is more than packing it. Megabytes from empty tables:

| | `transit`, 2,700 rules, 8 workers | `transit-growth`, `rasmark.mr`, 16 | BGP policy, 8 |
|---|--:|--:|--:|
| share of the classes | 1/4 | 1/32 | 1/8 |
| before | 255 | 245 | 179 |
| the new [schedule](schedule.md#levels-and-phases), and paths as whole words | 200 | 215 | 154 |
| only the bits that differ between lanes; one bit for a lane that repeats its neighbor; a length for each path | 137 | 152 | |
| that, and one byte for adjacent lanes with the same interned set | | | 104 |

The last figure of the second and third columns also has the placement that keeps regions whole. Not built: differences from the previous
advertisement to the same peer. On paper they save a quarter of the bytes, and need an encoding for each peer.

## Frequent events

A view needs one epoch on all members, and each event started a new one. Deferring events on the workers helped only once a
view had begun ([reconvergence.md](reconvergence.md)). Carrying the events in the view would have sent batches of 20,000
withdrawals over every session. Only the leader creates epochs, so it now publishes the next one when the workers have
converged, and the deferral is gone.

With 50 events a second, an `inject` after a long rollout then still waited 18 s, behind a backlog that entered the log one
write at a time. Pending injections now share an entry.
