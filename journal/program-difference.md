# One difference of two programs, and data as tables

## The problem

One added VRP took over 150 s with 700,000 entries, where a run from empty tables took 1.6 s. A refresh of 40 lines of a
BGP policy occupied every worker for 13 minutes. A profile put the time in the lowering of predicates.

A VRP file was code: one prefix list for each AS, under a binary search. The guard of a changed `deny` rule was the exclusive or
of two such trees, built and lowered again for each distinct link. Three more faults had the same root, that reuse followed
from shapes and not from content:

- Only an edit of a rule with a top-level `attribute == constant` avoided a whole new model.
- A long `or` inside an `and`, as in a filter with one term for each customer, was scanned for each link.
- Each distinct origination was compiled to steps. With an origin AS and communities, that is one program for each row.

## The choice

| part | design |
|---|---|
| Tables | A VRP file is one sorted table. A class carries its *signature*: the lists that contain it and the ASes that may originate it. A block turns those into at most one comparison for each authorized AS. |
| Terms | The program becomes a hash-consed graph without spans, with symbols as hashes of their text. |
| Difference | One diff of two graphs gives a *guard* for each part: a condition on attributes, the prefix and the route. Two tables differ on a set of prefixes. |
| Links | A link keeps its statement if its guard specializes to false. What remains of the guard for another link selects the routes to repair. |
| Originations | Evaluated when a block is loaded. Where the guard holds, both versions are evaluated and compared. |
| Bounds | Guards have a budget of one node for each arc and block. A class with over a quarter of its arcs changed attempts no repair. |

## Options that were not built

| option | why not |
|---|---|
| Memoize specialization by node and attribute values across versions, and record the links that reach each node | Every origination reaches the VRP table, so a refresh would visit all of them. The guard says which prefixes matter, and stores nothing. |
| Keep the diff of specialized statements beside the diff of programs | It is more precise only when a restructuring and a real edit hit the same link. Statements are still compared for equality, so a restructuring alone changes no link. |
| One trie of all prefix lists, searched for each destination | It takes 32 bytes for each entry and a sort for each version. A join of each new list with the sorted destinations needs neither. |

## Measurements

CPU time on one thread of a loaded machine, after compilation.

| case | before | after |
|---|--:|--:|
| One VRP added to 800,000, 600 routers (a run from empty tables: 318 ms) | over 150 s at 700,000 | 26 ms |
| Refresh of 40 of 98,000 VRPs, BGP policy, one slice in eight | minutes | 257 ms |

A wrong guess: the budget of a repair was thought to bound its cost. It counted only expanded edges. `deny route.hops > 5` on
every link assessed and audited all arcs in both attempts and then started again: 2,307 ms, against 729 ms from empty tables.
Hence the limit on changed arcs.
