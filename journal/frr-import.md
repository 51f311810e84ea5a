# Importing FRR configurations

## The problem

A carrier's policy exists as router configurations. Nobody retypes 6,000 of them, and an importer that is quietly wrong is worse than none: the
gate would then verify a network that does not exist.

## Decisions

**Every statement is omitted until a reader marks it.** The parser only assigns statements to blocks. Each reader marks what it has used, and what
remains is listed. A table of known-harmless commands moves a statement from `omitted` to `ignored`, never out of the list. The alternative, a
grammar with a list of unsupported commands, loses each command that its author did not know.

**Regular expressions go through a DFA.** The first plan was to recognize spellings (`_N_`, `^N_`, `_N$`). The expressions of `bgpq4` and of
private-AS filters already needed alternation, digit classes and repetition, and a spelling says nothing about exactness. Instead the DFA splits
the numbers into intervals, a candidate condition is read off its transitions, and a search of the product automaton proves the two equal. That
corrected two of my own test expectations:

| expression | I expected | it is |
|---|---|---|
| `_64500:1..._` | inexact, because `.` can match the space between two communities | exact: no such match can end at a `_` |
| `2:.*` | `2:*` | every AS whose number ends in 2, which is 6,554 patterns, so it is omitted |

**Route maps are executed symbolically.** A `match` in FRR sees earlier `set`s, and a condition reads the original route. A `let` is a macro, so
naming each entry's continuation would make k entries with `on-match next` expand to 2^k. The graph of the execution is therefore written with a
`do` at each post-dominator (rejections do not count), which gives one `if` for each such entry. A called route map keeps its name unless a change
crosses the call.

**The policy always settles.** FRR's reflectors, and its MEDs without a full mesh, can oscillate, and the exact policy for them is rejected. With
it the user could run nothing but `simulate --allow-unsafe`. The import writes the nearest accepted overlay, and lists the statements as `approximated`.

**One external router for each session.** Merging the sessions of one AS would assume that it announces the same routes and MEDs on each.

## What FRR 8.4.4 does without being told

Each of these is an explicit rule of the imported policy, and the tests exercise all but the last on real daemons.

- A session without any filter exchanges nothing (`ebgp-requires-policy`), and a route with the own AS is refused.
- After the inbound route map, `graceful-shutdown` sets the preference 0.
- A route that continues past the last entry is accepted, but one that continues and matches no later entry is denied.
- `blackhole` adds `no-export`.

600 routers with 12,000 neighbors and 29 MB of generated configurations took 5.4 CPU seconds in a test build.

## Checks

- Round trips through `export frr`: 24 random policies and networks in CI.
- `show running-config` of real routers, for `examples/carrier` and `examples/frr`.
- Random route maps with jumps, calls, deletions and tests of what was just set, on a real router with four neighbors.
