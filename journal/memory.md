# Memory

## Problem

Through rollouts on `carrier`, the peaks of 8 workers and 3 controllers summed to 2.4 GiB. The target is 2 GiB.

## Profile

`heaptrack` on one worker through two rollouts, with the system allocator, in MiB at the peak:

| | one of 8 workers | one of 400 |
|---|--:|--:|
| weights of the open groups | 32 | 8 |
| routes advertised across the border, for two versions | 28 | 63 |
| tables of two versions | about 24 | about 4 |
| tables of the dry run | about 10 | |
| specialized steps, one copy in each open block | 3 | 5 |
| the whole heap | 129 | 112 |

A worker's resident peak was about 275 MiB, twice its heap. The guess had been that some data structure was too large, but
half of the memory was the allocator's: partly used huge pages, and freed memory that stays resident.

## Options

`benchmarks/cluster.py --steps verify,rollout,resources` on 8 cores, four alternating runs of each side. Times are the
mean of the runs' medians.

| | workers' peaks | `verify` | `rollout` | `rollout` on `distinct` |
|---|--:|--:|--:|--:|
| huge pages | 2,188 to 2,220 MiB | 0.43 s | 2.25 s | 9.4 s |
| no huge pages | 1,785 to 1,827 MiB | 0.44 s | 2.31 s | 9.9 s |

Returning freed memory at once (`MIMALLOC_PURGE_DELAY=0`) saved another 210 MiB in one run, for 9% more processor time. It
was not adopted.

Small pages make allocation dearer, and a shard allocated and specialized each of 471 blocks anew in every convergence. It
now reuses the blocks of closed groups. Both changes together, on a slower machine:

| | workers' peaks | `verify` | the same, prefix edit | `rollout` | `rollout` on `distinct` |
|---|--:|--:|--:|--:|--:|
| before | 2,145 to 2,195 MiB | 0.65 s | 0.120 s | 2.96 s | 13.5 s |
| after | 1,677 to 1,728 MiB | 0.53 s | 0.135 s | 2.75 s | 12.3 s |

Reuse thus saves about 100 MiB by itself. The second binary also has a faster kernel, so its gain in time is not that of
reuse alone. With the controllers' 167 MiB, the cluster peaks at 1.83 GiB, and at 4.2 GiB on `distinct`.

## Huge pages in `simulate`

The guess was that they only help a short computation, and repeated runs agreed. But a run that follows a pause, as a user's
does, took twice as long, with five times the system time. The likely cause is a host that takes back its guest's free huge
pages. Times of `rasmark.mr` in milliseconds, over 3 to 9 runs:

| case | huge pages | none |
|---|--:|--:|
| `carrier`, repeated at once, the fastest run | 241 | 248 |
| `carrier`, after 2.5 s, the mean | 462 | 281 |
| the AS graph, after 2 s, the median of two series | 1,241 and 1,884 | 1,973 and 1,727 |
| another machine, medians: `carrier`, repeated at once | 311 | 324 |
| the same after 3 s | 277 | 331 |
| the same, `distinct` | 1,213 | 1,400 |
| the same, `growth` on 32 cores | 6,133 | 6,710 |

No command uses them now. That costs 4% to 20% on the second machine, saves 40% on the first, and lowers the peak on `carrier`
from 164 to 68 MiB. Fat link-time optimization with one codegen unit, timed in the same runs, changed nothing beyond the noise
and raised the build from 60 to 277 s.

## Huge pages for blocks

A block of the whole target has 5,000 small pages, more than the TLB has entries, and 13% of the kernel's samples waited at a prefetch. With huge pages for the whole heap, in two pairs
of simultaneous runs, a share of a wide edit took 4.2 and 4.3 s instead of 4.8 and 5.0. The routes of a block now request them. They are written in full and reused, so neither
cost above applies. `simulate` with three threads took 56 CPU seconds instead of 63, in one pair of runs. Where the kernel's default is `always`, the process still disables huge pages altogether.

## What is left

1,000 workers still need 75 GiB. They already ran without huge pages, and nearly every router of theirs is on a border, so
the advertised routes dominate: a full weight for each border router and class. Compressing those was not tried.
