# One outcome for each packet

## The problem

Four parts decided by themselves whether a packet arrives. `reachable` asked for an origin of the destination, traffic and
sweeps accepted any origination, and the gate counted only routes. So one report could say "2 pairs become unreachable" and
"0 Mb/s newly dropped", and pass. An announced hijack was an origin of its own prefix, so `reachable` refused its repair.

## The design

`forwarding/owners.rs` gives each destination an owner, and the owner is part of the key of a packet class.
`Forwarding::delivers_at` is the only test of delivery. A forest evaluates it once for each root and keeps the result in a
bit of the endpoint, so a router costs nothing more.

The class of the engine could not supply the originations: it merges destinations that differ in columns that the policy
does not declare, such as `origin_as` or `class`. Keying by the network's origin set would split on every such column, so the
key is an interned list of (router, origin AS, learned from a peer or provider).

Overrides used to be applied after the dry run, to totals. Selectors need the pairs, so each slice now counts a finding as
allowed or refused, and the decision reads only `findings`. The printed override comes from bounded sets of names and
prefixes that merge in any order.

## What counts as a diversion

"Delivered before and after, to different owners" is not enough. If the inventory lists a hijacker's longer prefix and the
policy filters it, the hijacker is the owner, and the base drops those packets at the victim. Removing the filter turns
dropped into delivered. The repair of a blackhole behind an aggregate does exactly the same.

| option | result |
|---|---|
| Refuse every change from dropped at an aggregate to delivered. | It refuses the rollback of a blackhole, and a new backup path in a phase with a failure. |
| Refuse none. | It passes the hijack. |
| Refuse only in the state without events, and not if an origin of the aggregate already forwards the packets to the longer prefix. | Chosen. A removed filter shows in the state without events, and an owner that forwards has delegated. |

The repair of a single origin that filters its own customer still needs `--allow diversion`. Only `origin_as` can tell it
from a hijack. The `asn` of a router is not used in its place: all routers of a carrier share it, so every blackhole behind
the carrier's aggregate would count as delivered.

## Discarded packets

An equal `origin_as` used to mean delivered at any prefix length. A carrier's aggregate and its longer prefixes have the same one,
so `survives` passed the removal of a last backup, while BIRD had only an `unreachable` route there. Packets that end at a covering
origination are now *discarded*, unless it is on a router of the owner, or has the owner's AS and a `class` that shows a neighbor
outside the inventory. A default route of another AS therefore discards, which can refuse a safe change but passes no unsafe one.

A removed prefix had the base's owner in some checks and the new owner in others, so `reachable` and `unreachable` could both fail
for one packet. Every check now uses the changed inventory.

## Reversed decisions

[The earlier entry](gate-states.md) let leaks pass if the base had more, and gave `rollout` events to the base too. The first
hid a new leak beside an old one, and the second made both sides equal. A standing `allow leak` now serves policies that
ignore relations.

## Selectors

"Either version" is the strict reading for `from` and `avoid`, but the lax one for `origin ROUTERS` and for a standing
exception: relabeling a router would admit it. Those use both versions and the base.

## Skipped checks

Sweeping all prefixes of `survives` in every verdict would give a full result, at the cost of a whole sweep. `holds: false`
with no violation would fail scripts that test every `holds`. Such an assertion moves to `undecided_assertions` instead.

## The test

`packets/gate.rs` walks every address from every router, in each state, for 600 random changes with owners, classes,
default routes, events, regrouped routers and new demands. The kinds of findings must equal the model's, each kind must be
the sole reason for some seed, and the printed overrides must pass.
