# Assertions in lanes

## Problem

On `carrier` with the 2,700-rule policy, its 100 assertions added 1.2 to 2 core-seconds to a run of 2.4 to 3.8. Each of the 16,895
classes was decoded, sorted and folded by itself, once for each measure. 1,000 `avoid name=X`, most of which fail, added 23.

## Options

| option | result |
|---|---|
| Fold inside the engine's block, while it is in the cache | Not built. A packet class also follows covering tables of other blocks, and a cached base has tables but no block. |
| One scalar upper bound for all lanes | Not built. It mixes the lanes' paths, so a bound within a factor of two would fall back, and it does nothing for failing assertions. |
| **Lanes from the tables** | Chosen. `LanePaths` turns 32 tables into one mask for each link direction, and sorts the (link, lanes) steps once. A sum is then a masked addition for each step; delivery and the valley state are three masks. |

The same code fills the summaries of a base, and excludes most changed paths in a [sweep](failure-sweeps.md). The scalar evaluator
stays for the few routers that an edit changes. A randomized test compares the two.

## Measurements

Core-seconds from profiles on a saturated 8-core EPYC, where repeats differ by up to 40%. The reports were equal.

| | before | after |
|---|--:|--:|
| 100 assertions: decoding, sorting and sums | 1.3 | 0.8 |
| 1,000 `avoid`, the whole run | 27 to 30 | 15 |
| its search for the routers behind the avoided ones, then a scan of all steps once a subtree is large | 2.7 | 1.4 |
| its alternatives for every node, then only for nodes with a violation and until every lane has one | 3.0 | 1.1 |

Wrong guesses:

- That the sums would be nearly free. Their code is four masked additions, but 64-bit lanes take 1.5 MB for each measure, which
  exceeds the second-level cache. They are 0.4 of the 0.8 core-seconds. 32-bit lanes would need a second path for large values.
- That the lanes would share most subtrees. A router near one origin has every router behind it in one lane, and none in the others.

What remains of `avoid` is the exact count: each of 800 failing assertions lists its violating routers in each block.

## A scalar bound first

The scalar bound was added after all, as a first test for runs without a base. It is exact enough for `max hops 128`, and for
bounds that select few lanes. The sums went from 0.29 to 0.13 core-seconds, with the bound itself.

Seconds of `simulate` on 8 mostly idle cores, three alternating runs. The last three rows include the kernel's changes of the same time.

| | runs |
|---|---|
| the reference solver | 2.06, 2.13, 1.96 |
| 100 assertions, before | 0.97, 1.02, 0.81 |
| no assertions, after | 0.54, 0.57, 0.44 |
| 100 assertions, after | 0.68, 0.70, 0.60 |
| 1,000 `avoid`, after | 1.32, 1.41, 1.12 |

About 0.15 s of such a run is serial: parsing, compiling, binding the assertions twice and unmapping the tables. Indexing each
column once for all router selectors came later, and was not timed; they had about 25 ms of those samples.
