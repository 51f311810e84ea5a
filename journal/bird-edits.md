# Edits that real routers got wrong

## Prefix sets

BIRD answered `Reconfigured` and kept a route that the new file denied. Its comparison of two prefix sets ignores prefixes
that add no trie node. A `reload in all` after each change would work, but is a step that an operator can forget. Instead
the one function that renders a set test adds `net.len < HASH`, so only the filters that use a changed set run again.

## Parallel links

A link was identified by its index among the parallel ones, so deleting the first gave the second its addresses.
`export.json` now stores each link's cells. Rows are matched by equal cells, then by a distinguishing text, then by an
unchanged position. Two equal rows cannot be told apart, so deleting one is refused until `link_number` says which remains.
A required id column would be simpler, but would break every existing inventory.

## Timers

After `Bad peer AS`, a route was missing for 59 s. With `error wait time 1, 5` it is 4 s. BIRD restarts a session whose
options change, so an installed session gets the option only when its endpoints change.

## Ties

The session's index was the last digit of the rank. A 32-bit component beside the BGP decision process left one bit, so two
links. BIRD compares a direct session's `cost` right after the MED, and that needs no bits. Changing it restarts nothing.

## Origin validation at full size

`bird -p` of 2.0.12, with 787,737 synthetic VRPs of 52,661 ASes and four sessions:

| origin AS | form | CPU | memory |
|---|---|--:|--:|
| number | the search in each filter | | 1,072 MiB |
| number | shared functions | 1.2 s | 546 MiB, as with one session |
| tag set | `case` on each member | over 32 s | |
| tag set | a tree of `if` statements | over 25 s | |
| tag set | the same tree as one expression | 1.0 s | 541 MiB |

The first guesses for the slow forms were `case` and then the `for` loop; removing either changed nothing. Only removing
the nested statements did. A `roa` table was not tried.
