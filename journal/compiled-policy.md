# Compiling each edit once

## Problem

With 50,000 rules in 9,995 files and 118,124 link directions, the leader took 310 ms to compile and prove an edit of one rule. Each
worker then took 240 ms to compile and specialize it. A burst of 20 edits thus cost every worker 5 s before it computed a route.
[The incremental compiler](incremental-compiler.md) had left several passes over all rules and all links.

## The choice

| stage | now | it was |
|---|---|---|
| Proof | It first treats each list of over 4,096 actions as one action that may do anything. | A pass over all rules, for each edit. |
| Specialization | Only the links that pass a syntactic guard: "a changed rule may apply here". | All links, after a lookup of each rule's term. |
| A worker's input | A patch of the *compiled policy*: declarations, lists and terms, as a tree of blobs. | A patch of the sources, which it compiled. |
| Checker | Versions share the relocated rules of a trace while no id has moved. | A copy of each rule. |

| option | why not |
|---|---|
| A fully incremental compiler on each worker | The estimate was 20 to 35 ms, depending on the style of the policy, and each worker would keep the syntax. |
| Send a delta of the `Program` | One new symbol or list renumbers most rules. Terms name both by content. |
| Send the specialized statements | The leader would specialize for every worker's events and inventory. That now takes a worker about 3 ms. |
| Select links with the semantic guard of `ProgramDifference` | An equivalent statement may name other members, so the layout would depend on history. |
| Derive the layout from the terms, not from the links' statements | It would carry members and ranks that no link uses, in every route. |

The encoded tree depends on the sources alone. So a new leader computes the hashes that the workers already have, nothing is stored, and
the recheck can compare the received policy with a cold compilation.

## Measurements

Milliseconds of `benchmark_versions` on one thread of a machine with a load of about 100 on 32 cores. Each figure is the median of 17 edits,
each the median of three runs beside the other build. Repeats differ by up to half. All digests are equal.

| build | leader: diff | compile | prove | encode | worker: patch | compile or decode | model |
|---|--:|--:|--:|--:|--:|--:|--:|
| before | 9 | 94 | 209 | | 7 | 94 | 136 |
| after | 6 | 51 | 5 | 21 | 2 | 3 | 18 |

Each change was measured once, on an edit of one rule:

| change | gain |
|---|---|
| The proof without long lists | prove 193 to 6 |
| Specializing by the guard | model 110 to 48 |
| The compiled policy | on a worker, compile 79 and model 48 to decode 3 and model 15; the leader's encoding adds 29 |
| Shared relocations, and hashes of actions by their address | compile 100 to 35, encode 29 to 11 |
| One pass for each end of a link; spare capacity in the copy of the code | a drain's model 47 to 25; one rule's 13 to 8 |

The compiled policy has 25 MB, against 76 MB of sources, and the patch of one rule 0.5 to 3 KB. A worker's remaining time is the copy of the
arrays that have an entry for each link. One pass over those 5 MB would take 0.5 ms.

## What remains

A new AS number, a refresh of a data file and a drain still cost a worker 30 to 390 ms. [A later change](edit-cost.md) removed most of that.

A policy whose proof needs its long list, such as one `distance` with all rules in it, is still proved in one pass for each edit: 1.6 s for 200,000 rules.

## Faults

The chains of random edits found that an edge could keep its *gate* from a model that had the same layout but was lowered separately.
Equal ids then stood for different instructions.

A wrong guess: that rules for AS paths would become cheap with that change. Most such edits name an AS that does occur, so the layout still changes.
