# Testing the engine against an oracle

## Problem

The engine shares no evaluation code with the reference evaluator, and most of its logic is incremental. Examples
reach little of it. The tests generate policy source text, networks and events from a seed, and compare every
selection with Dijkstra's algorithm, which solves each prefix separately.

## Accepted policies

Policies are strictly monotonic by construction instead of filtered by the prover, so that the two components are
tested independently. The first generator prohibited too much: in 100 large-domain cases it routed 5,804 of the 12,775
connected pairs. Smaller steps, longer sequences and fewer prohibitions raised that to 7,832. A test now requires half.

## Findings

- No wrong route in 12,000 seeds of each of six properties, nor in 10,000 after link and origin symbols were added.
- One wrong count. A class that merged from several took its route changes from its first prefix: 24,000 changes for
  20,820 lost routes. It is fixed.

## The bound on route changes

The test first asserted at most 2.5 changes for each affected route. The engine made up to 3.74, so the bound became 4, and 4.5
once every accepted offer counted as a change. An independent review of 0.5.0 asked which bound is right.

**No constant is.** A route is withdrawn once, and then changes for each offer that beats the last. In a network whose routes pass
one of N disjoint paths, each with more hops and less delay than the last, one failed link gives:

| N | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| one process | 2.00 | 2.99 | 2.99 | 4.94 | 5.89 | 5.86 |
| 4 shards | 2.00 | 2.00 | 2.01 | 2.02 | 2.03 | 2.05 |

That exceeds all three constants, but never 1 + N, the bound for a protocol that selects only paths that still exist.
`changes_for_each_route_are_bounded_by_its_remaining_paths` asserts that. The documented promise is its case N = 0: a full
withdrawal costs exactly one change, and its test asserts exactly 1.

The other numbers only detect regressions on one generated network. Those for a scattered placement were up to 4.2 while the engine
made 2.75 to 3.18, so all are now within 10% of the measured value.

## Planted bugs

| bug | failing tests, of 21 |
|---|---|
| A route that becomes worse is not withdrawn | 12 |
| Peers are assumed to be synchronized, whatever their checksums | 4 |
| Offers are not held while another shard has withdrawals | 6 |
| A new policy keeps a table if its prefix lists are the same | 1 |
| A changed origin attribute keeps a table | 4 |
| A changed link attribute keeps a table | 5 |

The same 21 tests passed once with the AVX2 kernel forced, and once with the portable one.
