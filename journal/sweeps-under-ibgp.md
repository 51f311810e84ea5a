# Sweeps under iBGP

## The problem

With sessions or `within`, each failure got a model, new IGP trees, a repair and a new packet table for each class. That took 1.2 ms for a
class and a link, whatever the link changed. All 21,825 links and routers of `examples/carrier/scale.py`, with its 47,283 classes, would have
taken over 300 core-hours.

A path to an exit has about 12 links and routers, so all failures together change each route about 12 times. The limit is therefore about 12
simulations, or 350 core-seconds.

## The design

- **Distances only grow,** so offers only get worse. Only a router whose selected or tied route has that exit needs a withdrawal.
- **Each block has an IGP of its own,** with the trees of its exits alone. A failure repairs the subtrees below its arcs, and is undone.
- **The effect is on the packet table.** Only the routers with a changed route or IGP next hop get a new slot and new ties.
- **A model is only a correction.** Under add-path, the routes cross physical links, and the ordinary sweep is exact unless a failure splits the
  IGP, has a reflector, or removes a route of a class that has an elimination. Only those failures and classes get a model.

## Measurements

CPU seconds of one run each, with loading, on a shared AMD EPYC with four to six runnable threads for each core. Reports are equal before and after.

| 457 classes | `reflectors.mr` before | after | `full-mesh.mr` before | after |
|---|--:|--:|--:|--:|
| 40 random links | 21.7 | 1.0 | 5.0 | 0.5 |
| the 80 reflectors, which are the core routers | 117.7 | 16.6 | 62.0 | 2.0 |

All links and routers, for 256 classes in 8 runs of the slices' order, take 20.4 s with `reflectors.mr`, 4.3 s with `full-mesh.mr` and 61.4 s
with `complete.mr`. For the whole table that is about 3,700, 800 and 11,000 core-seconds. The first is 10 times the limit. Repairing the
IGP is a quarter of it, because each block repeats that for the exits of the providers.

Not done: under add-path with a router that does not hear every exit even with no failure, every failure still gets a model. So does each
failure that changes a route to a witness of an aggregate at one of its routers, if routes cross sessions.
