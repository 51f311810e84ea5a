# A proof that does not depend on unrelated rules

## Problem

The BGP decision process as one `lex` (3,000 rules, 100,000 VRPs) was rejected as over budget after 8 s. MED and the
IGP metric can improve, but only where the AS path grows. Composition cannot see that. A slice takes 8 or 128 rules of
*each* list, with their whole conditions, so its size grew with every region, filter and VRP.

## Options

| option | result |
|---|---|
| Split on conditions that occur in several components | Not built. It misses `match link.relation` against `link.relation != internal`, a guard repeated in each rule, and a `deny` that supplies the missing fact. |
| BDDs over the tests | Not built. Two lists of sessions in different orders have no good variable order. |
| Formulas for "improves" and "ties", projected on the tests that refute candidates | Kept. That policy's verdict takes 2 ms. |

A refinement follows every false conjunct and one false disjunct. Then it tracks a new test of *every* set of tests that
would suffice, so the number of refinements is at most the size of the smallest such set. A cost function over
justifications was designed first, and dropped because it has no such bound.

All operators are one node type, the decision list. Dropping repeated tests is then the only simplification needed to
collapse a projected `else if` chain.

## What failed

The test has 12 forms of the decision process, each with 15,000 or more rules. Without an invariant, all were accepted at
once. Those that need one showed three other dependencies on size.

| symptom | cause | remedy |
|---|---|---|
| 128 clauses tried in 35 s, then rejected | Clauses separated weights by the MED, the origin AS and informational tags. | Copy each component and tag from a reachable weight into the counterexample. Whatever leaves it harmful is not a candidate. Three of four forms then took 1.2 to 3.6 s. |
| Only 24 constants of a component were tried | | A constant gets its atoms when a weight has it. |
| 86 refinements that each tracked one threshold | 90 distinct preferences. | Track the thresholds of one weight together, and in a wide refinement also follow disjuncts that are already refuted. Both were added at once: 0.15 to 0.25 s, and 2 s for the form in which 3,000 tests matter. |

A wrong guess for the last symptom was that the solver walked through a dense range of AS numbers. The preference for
larger values that was added for it did not help there. It was kept, because that walk does take one refinement for
each number.

## Evidence

Nine bugs were planted in the formulas. Enumeration of random policies, and comparison with the whole circuit on random
invariants, caught six. The others need two particular steps in one `do`, or a guard on an optional weight. So
`abstraction/tests.rs` enumerates every pair of operations and every guard, and catches those too.

Comparison with the previous release on random policies found one that was no longer accepted: copying a component had
produced a weight in two arms of a union. Such weights are now skipped.
