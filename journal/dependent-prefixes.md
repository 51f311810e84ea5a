# An aggregate is a derived attribute of the model

## The problem

An aggregate outlived its contributors, and a blackholed attack counted as 42 Gb/s delivered. Every part of the engine relies on
prefixes being independent: classes, blocks, slices, the groups of a shard, and the lanes of a sweep. An aggregate reads other
prefixes, which may be in another slice, and a conditional advertisement reads any prefix.

## The limit

An aggregate that exists needs one contributor's route at its router, so one class. One that does not exist needs all of them.
While no rule changes its value, nothing else has to be done.

## Options

| option | why not, or why |
|---|---|
| Order the classes, and derive originations from the converged longer prefixes | Slices, the schedule of a shard and sweeps would each need that order. A probe is not nested in its prefix, so slicing by covering prefix does not suffice. Not built. |
| Derived `withdraw` events on the network | Needs no change in the engine, but a derived network would be mistaken for the input of the next model, and no event withdraws on one session. Not built. |
| A derived router attribute for each rule, which the model resolves | Chosen. The model stays a function of the policy and the network. The prover, the core IR, the difference of two models, repair and `explain` see an ordinary prohibition. |

The price is that each worker resolves every rule, by a simulation of all routers for the *witnesses*: the first contributor, and
16 times as many in each round in which a router lacks one. The next model repairs that simulation. The running network does not
decide an aggregate from its own tables. It agrees with them because the stable state is unique, and shards resolve again
without their missing sessions.

A rule can only remove candidates. A general condition on other prefixes could change weights, and then the weight of a stored
path, which shards and `explain` recompute, would depend on the state.

`discard` reads the selected route, so it cannot be a component, whose conditions read the route before extension. It could have been
maintained like ties, in the kernel's repair, exceptions and translation. A pass after each convergence is one mechanism
instead of four, and a screen on the prefix and the originated tags keeps it off nearly all classes.

## Results

`benchmark_slice` on a workload with 6,000 routers, with 1,000 added aggregates and one `discard` rule. The table has the time to build
the model on one thread, which each worker spends for each verdict: medians of 3 alternating runs in ms, on a loaded machine.

| verdict | without the rules | first version | witnesses kept |
|---|--:|--:|--:|
| The base | 225 | 1,110 | 1,149 |
| Customer's community | 7 | 64 | 40 |
| Session drain | 2 | 85 | 50 |
| Router drain | 5 | 102 | 72 |
| Wide change of preference | 32 | 388 | 332 |

The first version dropped the witnesses that it did not need from each model, so the next one partitioned its classes again.
What remains for a small edit is mostly one block load for each rule. A rule whose witnesses the change cannot affect needs none, which
is not built. This cost does not fall with more workers.
