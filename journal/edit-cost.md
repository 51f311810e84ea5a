# What an edit costs a worker

## Problem

Every worker repeats the work between a compiled edit and the first repaired route, so more workers do not shorten it.
After [the compiled policy](compiled-policy.md), one edit in ten still cost 200 ms there, and each of the others 20 ms.
The limit is a cost that follows the changed rules and the links that read them. The layout of a route must stay independent
of history, because workers exchange packed routes.

## The choices

**A named prefix list has a slot.** Terms named a list by its content, so a refresh of the bogons changed the rules of every session.
They now name it by a hash of its path or name. A refresh changes no instruction, and the repair visits only the classes whose facts differ.

**A large set numbers its members by an ordered hash table.** With sorted numbers, one new AS number renumbered most members, and all
links were lowered again. The table depends only on its members, and one more moves only the few after it.

| option | why not |
|---|---|
| Slots only for lists that many links read | An edit could move a list across the threshold, and change all of those links. |
| Number all members that can occur, sorted | A new community that no rule tests, which is free now, would renumber them. |
| Append new members, with a canonical numbering only for routers | A worker would need two models of each version. |
| Specialize on the leader | That is in series for a burst, and the leader would do it for each state of the events. |

**No pass over all links evaluates a rule.** Guards scan attribute columns, derived code shares the maps and arrays of its parent,
and a new symbol renumbers a column without parsing it again.

## Measurements

`benchmark_versions` with `SLICE_COUNT=136`, on 50,000 rules and 118,124 link directions. Milliseconds on one thread of a machine with a load
of about 100 on 32 cores, from single runs. Repeats differ by up to half. All digests are equal.

| edit | decode | model | repair | changed by |
|---|--:|--:|--:|---|
| the bogons | 16 → 3 | 195 → 0.3 | 73 → 2 | slots |
| the RPKI export | 40 → 27 | 178 → 0.4 | 64 → 8 | slots |
| one customer's prefix list | 2 | 4 → 0.2 | 7 → 2 | slots |
| a rule that tests a new AS number | 3 | 195 → 14 | 37 → 7 | the hash table |
| another rule of one session | 2 | 9 → 3 | 15 → 7 | shared code |
| a router's drain | 2 | 19 → 8 | 31 → 48 | symbol columns |
| one metric in the inventory | | 90 → 40 | 1,700 → 590 | comparing columns; the repair budget of a rollout |
| a rule of all sessions | 3 | 350 | 900 | nothing |

Over all 100 edits, with both builds running side by side, the mean of the model fell from 52 to 17 and its median from 16 to 4.
The mean of the repair fell only from 83 to 70, because the edits that move many routes dominate it. A refresh's patch fell from
585 KB to 13 KB. The median model fell from 1.5 or 2.9 to 0.6 with the BGP policy, and from 4.4 or 7.1 to 3.2 with the production policy.

## What remains

- A rule of all sessions is specialized and lowered for each of them, on each worker.
- A set of at most 64 members is a bit mask without gaps, so a new member still lowers all links again.
- A worker joins the chunks of a changed RPKI table into one array.
- The leader takes 55 ms for a small edit, as before. A changed data file invalidates the traces of the definitions that read it,
  and then compiling takes 100 to 160 ms.

## Faults

Comparing the classes of two models compiled both policies from their sources on every worker, only to read their prefix lists.
No profile of the stages showed it, because they ran in a process that had the sources compiled.

The prover's relaxation kept a lookup in the RPKI table, and spent its whole budget on isotonicity: 1,200 ms for each edit of a policy
with external routers, and 20 ms without the lookup.

The first cluster at the hard limits found three costs that `check` does not have. The leader started a thread pool for each JSON file.
A block visited one rule list for each chunk of a long chain, and the reference evaluator ran all rules for one class in 1,024: both grew with
the product of classes and rules. Joining the short lists cut a worker's CPU time for the first rollout from 88 s to 28 s.

A wrong guess: that gaps in the numbering would slow the convergence, since sets are stored as runs. It took 4.4 to 4.8 s either way.
