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

## A model that costs what the edit changes

Each stage was timed for the BGP policy of 3,000 rules on 6,000 routers, in CPU milliseconds on one thread of a loaded machine.
The figures are single runs, which vary by about a third. The roofline is one pass over the stage's input at memory speed.

| stage | roofline | before | after | change |
|---|--:|--:|--:|---|
| Attribute values | 0.3 | 7 | 2 | Integer and enum columns are shared with the base. |
| Terms | 1 | 7 | 6 | One hash and one lookup for each rule. With 30,000 rules, 65 became 24. |
| Diff of a prefix file | 0.01 | 1.9 | 0.1 | A term stores its shape. With 30,000 rules, 39 became 0.1. |
| Specialization of one rule | 0.3 | 2 | 2 | 25 to 39 for a VRP or bogon file, which every importing link reads. |
| Lowering | 0.3 | 90 | 0.1 to 3 | Only changed arcs are lowered, into lists that versions share. 17 to 24 for a VRP or bogon file. |
| Graph | 0.3 | 9 | 1 to 3 | Changed edges are patched, and unchanged arrays shared. An inventory edit builds it again, with the old schedule. |
| Classes and difference | 0.5 | 2 to 9 | 1 to 10 | |

A derived model takes 0.8 to 11 MB, where a new one takes 23. A rule that tests a new member changes the layout, and all arcs are
then lowered again (107 ms). Numbering members by history would avoid that, but workers must agree on the layout.

A guard that tests a member which no link adds, or a register which no link changes, is decided for each class from its originations.

Merging classes whose originations give equal weights was dropped: 14,713 sets of origin routers bound the gain on about 20,000 classes.

## Other ways to write 2,000 rules

Ten small generators found what three realistic ones had not. The figures are those of a new model.

| form | first | now | change |
|---|--:|--:|---|
| `deny route.path has router.asn and (2,000 prefixes)` | 2.0 s, 1,105 MB | 0.07 s, 18 MB | Predicates share operands. A long disjunction is stored once, and resolved for each block. |
| `deny route.path has N and neighbor.asn != N` | 21 s, 288 MB | 0.6 s, 24 MB | A section has at most 64 rules that can vary between links. |
| A `do` of `match` steps or chains | 2.6 to 3.9 s | 0.1 s | A step is indexed by its difference from `keep`. |
| `link.delay_us > N`, or ranges of AS numbers | 0.8 to 1.6 s | 1.1 to 2.2 s | None. The index has no keys for ranges, so each distinct value visits each rule. An edit takes a few milliseconds. |
| `if prefix in P then (if router.name == R ...)` | 1.1 s, 100 MB | 1.4 s, 27 MB | Sections only. An edit of such a chain costs a new model. |

[Value classes](incremental-compiler.md) later made the last two forms 4 to 8 times faster.

A wrong guess: memoizing every action that reads at most two attributes. On the last form it inserted 12 million entries and took 10 s.

## Planted bugs

Of six bugs planted in the guards, the class filter and the table lookups, random edit sequences caught three. They missed a moved rule
that counts as unchanged, an inserted tag that counts as only originated, and a guard on a tag that routes no longer carry, because random
rules seldom overlap on a selected route. A test of every edit between 17 chains of overlapping rules catches each at its first seed.
