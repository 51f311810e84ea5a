# iBGP over an IGP

## Problem

Every route followed the links that carried it, so a policy could only approximate iBGP. On the line larch, fjord, glen, heath, isle,
larch with two reflectors, FRR loops packets between glen and heath if each is a client of the far reflector, and `reachable` held.
With sessions written as links, the exits were right, but the packets followed the sessions.

Three things do not fit a weight that is extended along one path:

- A router ranks by its *own* distance to the exit, which is no function of the sender's weight and the link.
- Packets leave the path of the route, and each router on their way looks them up again.
- A MED within one AS is no total order.

## Options

| option | result |
|---|---|
| Run `lex(OUTER, igp, exit)` on the physical links. | Exact for a full mesh, also after any failure: `OUTER` is kept and the distance is isotonic, so each router gets the nearest best exit, and its next hop has the same one. It cannot lose a reflector. **Chosen for the full mesh**, where it needs no sessions at all; 6,000 routers would have 18 million. |
| Sessions as links, with a rule for each exit. | The program would depend on the network, with routers times exits rules. Not built. |
| Sessions as links, and one instruction that looks the distance up. | **Chosen for all other sessions.** The engine, the shards, the repair and the audit run an ordinary path-vector protocol. |
| A second engine for iBGP, with sets of routes. | The only way to add-path. It needs its own shards, repair and audit. Not built. |
| A second network inside the model, with the sessions. | No session could leak into an analysis, but placement, peers and reads of the running network would all need to know which of two networks they use. Not built; a dozen places in the analyses skip sessions instead. |

## Lowering

The program has generated components for the number of sessions, the exit and "from a client", and a derived role for each link. On a
session it sets the distance to 0. That is its best value, so the proof covers every real distance, which `ArcContext` (for the
reference evaluator) and `Instruction::AddDistance` then add. The domain of the role states the assumption of the proof: with
`nearest_exit` it has no reflecting role. Widening it gives the policy that the prover rejects and the plain protocol can run.

The IGP is computed by Dijkstra's algorithm, as a link-state protocol does, for each exit on first use. A new state keeps each tree
in which no changed arc is or becomes competitive.

**Repair.** A new distance changes no rule. My first plan was a further component with a hash of the exit's tree, so that the
existing difference would see it. That costs a key word on every route and can collide. Instead the difference compares the
trees of each origin's exits, and repairs the sessions of the routers whose distance changed. If that is more than one router in 16, it
marks the originations as changed, which withdraws and floods the classes that can use them. The first version always did that.

The threshold is not tuned. On the [carrier of 6,000 routers](../docs/performance.md#ibgp), one link between regions changes 0.007% of the
selections with reflectors, but withdrew and flooded 7 billion routes. Events under an overlay now have the budget of a rollout, so a class that
exceeds it starts from empty tables. One run each, on a loaded machine with 4 threads:

| seconds for the event, and for empty tables in the same run | without the budget | with it |
|---|--:|--:|
| reflectors, a link between regions | 25.0 and 10.1 | 12.3 and 10.4 |
| full mesh, a core router | 17.8 and 4.8 | 8.7 and 6.8 |

The repair in place arrived at the same time, and is part of the second column. The limit is far lower, since so few selections change: a client
whose reflectors offer the same exit needs no visit. That needs a table of exits beside the slots. Not built.

**Packets.** A *packet table* has the same format as a table of routes, with the IGP's next hops in place of the sessions. All folds
of the analyses assume that paths end. At first each table therefore ended its own paths, on a loop or before a router without the route.
That was wrong twice over: such a router forwards by a covering route, which can close a loop, and a longer match can break the loop of a
shorter one. A dead end belongs to a *chain* of matches, not to a table. So tables now hold the raw next hops, and `Forwarding` ends
paths at the dead ends of its chain, as it does at discards. No fold had to learn about cycles.

Searching every chain for cycles would cost a pass over all routers. But the distance to the selected exit falls along most hops, so a
table lists the few *deflections* where it does not, and the search starts only there. Under a failure it also starts at the changed routers,
so a sweep records no dead ends.

**Sweeps** first built a model for each failure. They now [repair the IGP in place](sweeps-under-ibgp.md).

## MED

With a full mesh and `advertise = minimal`, each exit hears every received route, and those depend on no selection. So elimination is
a function of the announcements, `receive` and the IGP's partitions. It is evaluated when a block is loaded, with the reference
evaluator, and prohibits the eliminated arcs; the MED is then cleared, and the rest is a total order. Marking originations instead
would be simpler, but is wrong if `receive` sets the MED by link, or if a neighbor is attached to two partitions.

## Add-path

With `advertise = all`, what a router hears depends only on the sessions that are up, so BGP settles at once. The difficulty is the
representation: a table has one route for each router, and a client may select a route that its reflector does not.

| option | result |
|---|---|
| Refuse a state in which some router does not hear every exit. | A failure cannot be refused, and the loss of reflectors is what a sweep must show. |
| Physical links, with a router that has no reflector as a relay. | That router has two routes, the relayed one and its own, and its neighbors, rules and reads need the second. With two levels, hearing is not even transitive. Not built. |
| Each router originates what it hears. | The audit, `explain` and the shards all assume that an origination has a row. Not built. |
| A session *replaces* its sender's route by the best that its receiver hears. | Exact in every state, and the reference evaluator already has that hook. But paths no longer lead to the exit, and each class needs the reference evaluator. |
| **Physical links while each router hears every exit, and replacement otherwise.** | **Chosen.** The usual state has the speed, the paths and the incremental repair of a full mesh. |

The session that really carries the best route cannot always support it: two reflectors may each prefer the other's client, which would be a
cycle. So any session may, if its sender's route is no worse before the IGP distance. The number of sessions ranks next, so ranks still
rise along each path. The real carrier always qualifies, because it hears that route too.

On the carrier, add-path takes 16 CPU seconds, half of what `fewest_reflections` takes, and 150 once one router has no reflector. A third of
that is the search for each router's nearest exit, which is repeated for each class, and another third the packet tables with `multipath`.
Classes with the same best exits could share both. The first version, which searched the best routes for each group of routers and replaced
offers lane by lane, was timed only in a build without full optimization (530).

## Composition

Five features were refused beside an overlay, although a carrier needs them in one policy.

| feature | what it took |
|---|---|
| `discard`, `aggregate` | A packet table copies the discards, and the rules read the table of routes. Nothing else: they were already derived attributes. |
| `advertise` | A full mesh runs on physical links, where a prohibition would stop transit, not one session. So it covers only external sessions. |
| `multipath` | Ties end at the IGP distance, before the exit's name. On physical links that already is the union of the shortest paths to all tied exits. Over sessions, the packet table takes that union. |
| `hierarchy` | See below. |

With external routers, the invariant of the bands holds until a route is sent, and the same prover checks `receive`. Under an overlay that
was my first plan too. But it would reject graceful shutdown and backup communities, which every carrier honors, and no counterexample
could run: one AS with fixed neighbors always settles. So there the level is constant, the class is an unranked flag, and leaving a band is a
warning. If no `receive` can leave one, `send` tests the preference instead of the flag, which FRR can express.

## Checks

`testing/overlay.rs` has BGP's decision process with Floyd and Warshall's distances, and shares nothing with the lowering. The engine
agrees with it on the packet paths of random networks after events and edits of the policy and the inventory.

## Export to FRR

A condition of a policy reads the route before any change, but a `match` sees the `set`s of earlier entries. A decision tree with all
changes at its leaves is exact, but doubles with each independent rule. So the rules of a session become a graph, whose entries jump with
`on-match goto`, and a change is deferred only while a later test can see it.

BGP has no step for the number of reflections before the IGP cost. The MED is the last attribute before it, so each iBGP session adds 1.
A route map cannot multiply, so a neighbor's own MED leaves no room for that, and is refused; one that `receive` sets is scaled by 256.

The first comparison with real routers found one difference, in the test: after a partition of the IGP, FRR keeps a session until its
hold timer of 180 s expires.

Further seeds found two more, and [both are documented](../docs/frr.md#differences-from-the-simulation). In overlay seed 13, two routes
of one exit tie, and with add-path another router selects the other one. In route-map seed 17, a session with `maximum-prefix 2` stayed up
with 3 prefixes in one of two runs. Two bare `bgpd` 8.4 processes confirmed that it closes only at the next update. Seed 0 failed once
in CI for the same reason, so the random test now has no limits.
The comparison accepts either of the tied routes of one exit, and no other.

## A lost worker

At first a lost worker only cut its arcs, and the IGP and the eliminations kept counting its routers. On a cluster of seven workers with
the star of the MED test, killing the worker of the exit with the best MED left every other internal router without a route to a prefix
that a connected exit still received, and `audit` counted no violation. The test of lost peers passed because its oracle made the same
assumption. A shard now runs the model in which the physical links to lost workers are down, as it does for aggregates. That costs one
derived model for each convergence during an outage.
