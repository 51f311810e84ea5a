# The vector kernel

## Roofline

`carrier` has 15,052 classes and 34,812 link directions: 16.4 million extensions of a 32-lane block in one pass. With a
key word and a tag word, an extension is 16 loads and 8 stores of 512 bits, which is 16 cycles on Zen 4, or 0.1
core-seconds for a pass at the measured 2.7 GHz. One pass to converge and one to audit give a floor of 0.2 core-seconds.

The first kernel took 1.6 to 1.9 core-seconds, and the second takes 1.1 to 1.3. Of the remaining factor of 6, about 1.6 is
repeated passes ([schedule](schedule.md)). The rest is the cost of a router's turn, which only 6 links share: finding it,
copying its row, the overflow check and the loop exits. The profile is flat.

## Table-driven or generated code

The profile pointed at the step interpreter only for a `union`, where it was 61% of the time. The commit "Try code
generated from the steps" prints Rust for each link's steps and compiles it into the engine, which is the best that a
just-in-time compiler of the steps could do. CPU milliseconds for a share of the classes, the minimum of 7 alternating runs:

| | first kernel | interpreter | without nested calls for short branches | generated |
|---|---|---|---|---|
| `administrative-distance.mr` | 2,612 | 626 | 549 | 481 |
| `rasmark.mr` | 400 | | 273 | 307 |

It gains 12% on the worst policy and nothing on a typical one, and the build took 25 s. The interpreter stays. The large
gain came from running the steps less often, not faster.

## Weights kept or recomputed, and incremental or full recomputation

The commit "Try kept weights and full recomputation" has both alternatives. `simulate` on `carrier` and its events, 8 idle
cores with AVX2, milliseconds, the median of 3 alternating runs. All digests were equal.

| phase | incremental, weights recomputed | incremental, weights kept | from empty tables |
|---|---|---|---|
| initial | 292 | 468 | 315 |
| a link fails | 91 | 128 | 285 |
| six routers crash | 414 | 714 | 265 |
| they return | 434 | 439 | 275 |
| 20,000 prefixes withdrawn | 466 | 528 | 242 |
| 20,000 originations withdrawn | 379 | 562 | 337 |
| 500 announced | 74 | 79 | 295 |
| four regions isolated | 473 | 803 | 322 |
| healed | 490 | 571 | 323 |
| all, with loading (range) | 2,774 to 3,375 | 4,280 to 5,081 | 2,701 to 2,918 |
| peak memory | 0.4 GiB | 3.6 GiB | 0.4 GiB |
| an edit to one prefix list | 43 | 41 | 340 |

Two wrong guesses. Kept weights were expected to trade memory for time, but they lose both: copying 1.4 GB in and out costs
more than recomputing it. And incremental repair wins only where it skips most classes. When every class is affected,
restoring the weights costs about as much as converging. It stays because the commonest changes, one link and one prefix
list, are 3 and 8 times faster, and because route changes can be counted only from the old routes.

## The first kernel

CPU milliseconds of one thread for a fixed share of the classes, single runs on a saturated machine, where repeats of one
binary differ by up to 30%. Only the larger differences mean anything.

| change | case | before | after |
|---|---|---|---|
| Skip the overflow and worsening checks on links that only add | `carrier` | 614 | 553 |
| Keep masks in registers in the innermost loop; run steps once for links that share them | `carrier`, AVX2 | 1,040 | 661 |
| | grid, AVX2 | 1,045 | 458 |
| | `carrier`, AVX-512 | 612 | 505 |
| Withdraw a worsened route, and select again, at the router's turn instead of at once | `widest.mr`, mesh | 951 | 401 |
| | AS graph | 1,657 | 962 |
| The innermost loop for keys of several words | `widest.mr`, hubs | 523 | 345 |
| | `widest.mr`, uneven regions | 1,080 | 728 |

Wrong guesses:

- That 32-bit lane masks between all operations would be cheap everywhere. They are with AVX-512. On the first machine
  without it, `carrier` ran at only 2.5 times the reference solver's speed, and a grid at 0.7 times.
- That two key words would be rare. A hub's wider slot pushes `widest.mr` over 62 bits, and it ran at 0.4 times the
  reference's speed on uneven regions.

## The second kernel

The first was slower than the reference solver for `widest.mr` on some shapes, and a `union` took ten times as long as
other policies. Counting showed why: only an unconditional addition was an operand of the innermost loop. Any other amount
was part of the steps, so a router ran the interpreter for each distinct bandwidth, or for every link under a `union`.

Now a lower bound is an operand too, and a branch that must not add clears its lanes in an operand mask. The audit walks
outgoing links like the protocol, so both share the steps of a router and one comparison.

`simulate` on 8 idle cores with AVX2, milliseconds, the median of 3 alternating runs. It includes the schedule changes.

| case | first | second | reference |
|---|---|---|---|
| `rasmark.mr`, `carrier` | 310 | 276 | 1,485 |
| `administrative-distance.mr` | 5,963 | 1,457 | |
| `metarouting-igp.mr` | 875 | 329 | |
| `widest.mr`, hubs | 444 | 189 | 1,169 |
| `widest.mr`, uneven regions | 1,506 | 581 | 1,562 |
| `widest.mr`, grid | 1,169 | 796 | 1,240 |
| `widest.mr`, mesh | 1,030 | 961 | 1,609 |
| `rasmark.mr`, AS graph | 2,580 | 1,905 | 2,661 |

Each change by itself, in CPU milliseconds of one thread on a busy machine, the minimum of 2 or 3 runs. Differences under
20% are noise.

| change | case | before | after | kept |
|---|---|---|---|---|
| Operands, and the audit over outgoing links | `administrative-distance.mr` | 4,324 | 999 | yes |
| | `carrier` | 452 | 379 | |
| A queue instead of a stack for withdrawals | `widest.mr`, grid | 506 | 396 | yes |
| Test for any carry before finding its lanes | `carrier`; `widest.mr`, mesh | 201; 321 | 151; 352 | yes |
| Digest terms and leading operands in link order | `carrier`; `administrative-distance.mr` | 141; 278 | 138; 268 | yes |
| Prefetch the next router's neighbors | `widest.mr`, mesh | 339 | 398 | no |
| Prefetch six links ahead | the same | 339 | 443 | no |
| 16 lanes, for half the working set | `carrier`; `widest.mr`, mesh | 166; 339 | 213; 483 | no |

- The gain on hubs is from replacing bandwidths by their ranks, which saves a key word; it was not timed alone.
- Multiplying by a reciprocal left `most-reliable.mr` unchanged (1,111 and 1,088 ms): the scalar loop over lanes is the cost.
- Wrong guess: that the kernel waits for memory, since a quarter of the samples fell on the first loads of a row. Prefetching
  gained nothing, and a mesh of 100 routers, which fits the cache, cost about as much for each link as one of 6,000.
- Zeroing fresh pages for the tables was 15% of `simulate` on `distinct`, and packing them 4%. A run with no diff, events,
  assertions or route output now keeps none.

Not built: 32-bit lanes. The key of `rasmark.mr` needs over 32 bits even with bounds taken from the network.

## Tags as operands

On a transit network a router has neighbors in many regions, and `insert router.region` gave each of those links its own
steps: 2.31 runs of the interpreter for each link and block, against 0.10 on `carrier`. The insertion is now applied in
registers for each link, after steps that links share by relation. Milliseconds for a block of `rasmark.mr`, the minimum of 7
runs on a busy machine, in two alternating rounds:

| network | interpreter runs for each link | before | after |
|---|---|---|---|
| `transit` | 2.31 to 1.08 | 7.75; 10.35 | 6.04; 7.94 |
| AS graph | 2.42 to 1.75 | 83.7; 92.9 | 81.2; 94.0 |
| `carrier` | 0.10 to 0.06 | 1.81; 2.32 | 2.12; 2.14 |

Wrong guess: that the interpreter was half of the time on `transit`. After the change it is 7%, the audit 15% and the loop over
links 66%. That loop takes 44 ns for a link on `transit` and 94 ns on the AS graph, whose rows (3 and 21 MB) are read in no
order that a 1 MB cache can follow. Prefetching eight links ahead gained 11 to 16% on the AS graph and nothing measurable
elsewhere. Skipping the stores of a refused offer gained nothing. Neither is kept.
