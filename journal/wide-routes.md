# Routes with AS paths and communities

## Problem

A BGP policy of 3,000 rules on `transit` took 118 core-seconds from empty tables, where `rasmark.mr` takes about 5. That run
bounds every wide edit, the first rollout and each recheck. Its route has three key words and two interned sets, and 21,651 of the
35,660 link directions have steps of their own, because each tests or inserts another AS number.

## Roofline

There are 635 blocks. A block makes 103,000 extensions to converge and 36,000 to audit. Its rows take 6 MB, so an extension reads 16
cache lines from the third-level cache or from memory. At an estimated 50 ns for that, the floor is 7 ms for a block, or 4.4
core-seconds in all.

## Options

Times are CPU milliseconds for a block, on every 32nd block. They are single runs on a saturated machine, where repeats of one
binary differ by up to 40%. Counts are exact. Every row gave the same digest.

| change, each added to those above | BGP policy | regional policy, which has no interned set |
|---|--:|--:|
| before | 165 to 231 | 29 to 43 |
| set operations keep their last result in each lane; Bloom filters; rows are compared a word at a time; links share the steps of each register; only routes that can win are extended | 96 | 30 |
| prefetch the row and the steps two links ahead | 67 | 17 |
| a compact code instead of lists of steps; rule lists that only prohibit run without a copy of the row | 41 to 51 | 16 |

The whole `simulate` then took 30 core-seconds. The five changes of the second row were timed only together, because a build took
four minutes. The profile gives their shares: the samples in set operations and the interpreter fell from about 4,700 to 1,400. Extending
only routes that rank before the receiver's removes 33% of the protocol's extensions. The audit does not use that shortcut,
since it would then trust the proof.

Wrong guess: that set lookups were nearly all of the cost. Once they were cheap, 35% of the protocol's samples were cache misses on
the steps themselves. Sharing the steps of each register left three dependent loads for a link, and prefetching only moved the
misses. An instruction of 8 bytes now holds the member, and all other steps are interned.

[The earlier trial](kernel.md) found prefetching useless. That was for narrow rows, which still do without it.

## Tried and not kept

Links into routers that forward for nobody in the sample trees can wait until everything else has settled. Extensions in the
protocol for each block:

| deferred links | BGP policy | `rasmark.mr` on `transit` | on `carrier` |
|---|--:|--:|--:|
| none | 69,282 | 121,822 | 63,140 |
| into such routers | 64,042 | 97,226 | 59,278 |
| the same, from other routers only | 62,381 | 96,630 | 59,086 |
| links with steps, into routers that forward in under half of the trees | 83,892 | 163,529 | 71,977 |

The best case saves 6 to 21%, but needs a third queue that the phases of the running network must respect too. A small provider
looks like a stub in 24 samples, and each late improvement through one repeats the convergence.

## Not built

| option | why |
|---|---|
| Bits of their own for the most tested members | The layout would depend on counts of rules, so an edit could force a whole new model. |
| A Bloom filter in the route | 32 bits would give a false hit in most tests of 32 lanes, and 64 need another word. |
| Specializing the rules for each block | A link runs about four times in a block, so that costs about as much as it saves. |

## A second round

An annotated profile and a dump of the steps showed four avoidable costs. They were removed in one build, because a build took five
minutes. The BGP policy's `simulate` went from 43.5 to 22.9 core-seconds on a saturated machine, with the same schedule.

| change | core-seconds in the functions that it concerns |
|---|---|
| A test for members that no set of the block has makes no call. Tests for one member, such as the receiver's AS, run after the shared filters, which usually prohibit every lane. | 5.1 to 2.1 |
| The edges of a router differ mostly in their filters, so the result of the steps after those is kept for the next edge. | 5.9 to 3.2 |
| `do { add 10, add link.delay_us }` is one operand, so internal links have no steps. Rows are copied without a call. | converging 18.1 to 8.4; audit 8.1 to 4.6; `memmove` 1.6 to 0.3 |

The lock on a block's sets had 29% of the samples of the membership test, and is now a `RefCell`. Kernel variants for routes of three
and four words were added at the same time. Neither showed a gain by itself within the noise of that machine.

Prefetching was then tried again. Each row is CPU seconds of processes that ran at the same time on the saturated machine.

| prefetch | 2,700-rule policy, three rounds | `rasmark.mr` on `transit` |
|---|---|--:|
| none | 5.8, 5.8, 5.2 | 4.7 |
| the row 4 edges ahead | 4.6, 4.3, 4.6 | 4.5 |
| the row 12 edges ahead | 5.1, 3.8, 4.5 | 4.2 |
| the row 32 nodes ahead | 4.5, 5.2, 5.2 | |
| the row 160 nodes ahead | 4.2, 4.4, 4.1 | |
| **8 edges and 160 nodes** | 4.5, 3.9, 3.8 | 4.2 |

So the earlier conclusion was wrong where the cores share the third-level cache. Filters that differ only in their prefix list now
share one step too. Loading those steps had 13% of the protocol's samples; the change was not timed alone.

On 8 idle cores prefetching gained nothing measurable on `carrier`, whose neighbors are near in memory. Narrow rows are therefore
prefetched by edge only if a third of the routers are in levels, and the shared step of a prefix filter is not inlined. Together
that took the median of 7 runs from 0.313 to 0.310 s for `rasmark.mr`, and from 0.384 to 0.363 s for the 2,700-rule policy. Before
this round and the schedule in levels they took 0.278 and 0.439 s. So the simple policy became 11% slower; the time is in the
protocol's loop, and the cause was not isolated.
