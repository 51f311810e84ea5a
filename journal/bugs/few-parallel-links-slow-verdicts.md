# Parallel links made verdicts time out

Found by an independent test of the core. With 2,000 routers and `benchmarks/workload.py`, 7 parallel links made some
verdicts 10 times slower than in 0.5.0, and with 1,170 each verdict exceeded 10 s. Link sweeps were slower too.

**Cause.** Since [the delay of a parallel link counts](parallel-link-delay-ignored.md), a measure needs the links of a
hop that rank equal. One rule with a prefix list made that depend on the route. The reference evaluator then replayed the
whole path for each class, hop, measure and side. Each such hop also counted as changed by every edit, so the comparison
visited nearly all prefixes and routers.

**Fix.**

- If the links differ only in what they add or prohibit for some prefixes, `PrefixRanking` decides with no weight.
- Otherwise each `Forwarding` evaluates the weight of a router once.
- A hop with unchanged links counts as changed only for the classes whose members differ.
- A measure reads the members only if its own values differ among them.
- The screen of a sweep bounds such a hop by its worst link. The remaining suspects are checked exactly, as before.

**Cost.** These compare 0.5.0 with all fixes up to this one, on 8 cores of a virtual AMD EPYC. Each version had three
runs. A timeout of 80 s cut two of each short, so a cell has the range of the 1 to 5 values that were printed.

| seconds | 0.5.0 | now |
|---|---|---|
| `benchmarks/verdicts.py` with no faults, 6,000 routers: one edit, the median | 0.08 to 0.09 | 0.10 to 0.11 |
| the median in a burst | 0.50 to 0.63 | 0.79 to 0.98 |
| the slowest in a burst | 0.82 to 0.97 | 1.23 to 1.36 |
| `simulate --base` of one edit, 2,000 routers, every fifth link doubled | 0.56 | 0.30 to 0.33 |
| `simulate --base` of `administrative-distance.mr`, 600 routers, every third link doubled | 0.08 | 0.29 to 0.31 |
| `sweep --failures link` of the same | 0.58 | 0.77 |

The last two need weights. The remaining cost of the first three was not profiled.

**Test.** `crates/analysis/src/comparison/side/tests.rs` counts evaluations, heads and changed arcs, and compares
the members with those of an evaluation of the whole path for random policies.
