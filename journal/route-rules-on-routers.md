# Rules that read selected routes, on FRR and BIRD

## The problem

`discard`, `aggregate` and `advertise` were checked only against our own reference evaluator, and both exports refused most of them. The tests now
compare the kernel's tables of FRR 8.4.4 and BIRD 2.0.12 with the simulation on random networks, before and after failures.

## FRR

| rule | chosen | why not the alternative |
|---|---|---|
| `discard` | A `table-map` with a next hop that is a static blackhole. | The usual `set ip next-hop` in an inbound route map is advertised to iBGP neighbors, which then discard too. An eBGP route also needs `disable-ebgp-connected-route-check`, and for IPv6 `prefer-global` in its inbound route map: in the `table-map`, where I first had it, FRR ignores it. That in turn disables `next-hop-self`, so an outbound route map sets the loopback. FRR installs no own route, so that gets a static blackhole with the distance 250. |
| `aggregate` | `aggregate-address`, without `from`. | Its route map only sets attributes. Nothing selects the contributors. |
| `advertise` | An `advertise-map` that contains the session's `send` rules. | For its routes FRR runs it instead of the outbound route map. An `exist-map` tests every path, so it cannot stand for `from`. |
| RPKI | `match rpki valid` and `invalid`. | Lists cannot hold an export: it needs an entry for each origin, and a route map has 65,535. Testing `notfound` would reject every route while the cache is away, because then no state matches. |
| `hierarchy` | A large community, only if a preference can leave its band. | A customer's backup route has the preference of a provider's. |

I expected `max_prefixes` to agree on a dual-stack link. FRR counts and closes each family's session by itself, and the model closes the link. The manual lists that.

With seed 9 of the random test, in most runs, one of two routers with the same aggregate had valid contributors and did not originate it. I guessed at a
lost count, but configuring the aggregate again did not help. FRR 8.4 skips an aggregate if it has already received an equal one. `origin incomplete`, which the
route map resets, makes the two differ for that comparison.

Seed 21 of the random route maps showed that FRR 8.4 refuses `match metric 0`, while `vtysh` exits with 0. The entry then matched every route, so
`deny receive route.med > 3` denied none. The export now adds 1, matches 1 and subtracts 1, after a test for the largest MED, where the sum would saturate.
An outbound `set metric +1` starts from 0 unless the session has `attribute-unchanged med`. The tests now fail if a daemon refuses a line.

## BIRD

A filter cannot read another prefix, which was the reason for the refusal. A recursive static route can: it follows the best route to its next hop.
The export copies the watched routes to a table, as blackholes if they pass `from` and as `prohibit` otherwise, and gives the aggregate one
recursive route for each watched prefix.

- One table for all contributors is not exact with a `from` that reads the route, because a longer prefix that fails it hides a shorter one that
  passes. Prefixes of one length cannot nest, so each length has a table.
- The routes that fail are not `unreachable`, because BGP ranks those last, and the table would then have another best route than the router.

`advertise` would have to make a learned route recursive, which no filter can do. It stays refused.
