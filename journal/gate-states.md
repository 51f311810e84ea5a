# The states that the gate compares

## Problem

The gate compared one state: the inventory with the events in force. A policy that blackholed a crashed router deployed
with "0 lost", and `verify --events` compared no later phase. Assertions were absolute, so one that an event had broken
blocked every rollback. Inventory changes had a second code path that converged both sides from empty tables.

## Decisions

**One function derives every state** (`derivation.rs`): nothing if the state is equal, and otherwise the
engine's repair of a neighbor. The choices below were made by reasoning, not by measurement.

| state | derived from | why |
|---|---|---|
| base, with or without events | the cached base of that state, else that of the other | Events and rollouts are small. |
| change, with or without events | the base in the same state | Unaffected tables are shared, so the comparison skips them. |
| change in phase k | the change in phase k - 1 | `route_change_count` must be that of the events. |
| base in phase k | the change in phase k; with another inventory, the base in phase k - 1 | A second `apply_network` would repeat the events' work and share no repaired table. |

Equality is pointer identity of the network's parts. An epoch number for the state with no events would have had to
pass through every caller; a pointer that differs by accident costs time, never an answer.

**A `rollout` event applies to both sides.** If the base stayed on the newest version, the later policy's losses would
be blamed on the change under review.

**Leaks refuse unless the base has more of them.** The first rule was "unless the base has any", and one accepted leak
then disabled the check permanently. Refusing every new pair would refuse almost every edit of a shortest-path policy
on a network with relations, and `--allow leak` would become routine. The verdict still prints new and old counts, and a
`valley-free` assertion gives the per-pair rule.

**A name is unknown only if both standing states lack it.** Otherwise withdrawing the last prefix of a customer would
make the correct spelling of that customer an error.

**A base that does not fit the bare inventory keeps only the events that it needs.** The first draft refused, as for any
impossible comparison. Version 0.2.0 could deploy such a policy, and that cluster could then never have changed again. The
second skipped the state with a warning, so a blackhole behind an unrelated crashed router passed. Now a bisection finds the
events without which the base does not fit, and the change, with no events, is compared with the base under those alone.

**`convergence_seconds` is the union of the slices' intervals** on the leader's clock. The maximum is too small when
one worker runs several slices, the sum is too large when they run in parallel, and first start to last end counts
other phases and other people's jobs.

**`simulate --base` keeps exit status 0 for losses,** because scripts use it to read a diff. `--gate` opts in.

**A full `withdraw` stays in force after an `announce`.** The events in force are replayed on a new inventory, so the
list must mean the same there as the events that were injected, even if it is then not the shortest for the old one.
