# Invariants and compatible versions

## Invariants

Local preference by business relation was rejected for the weight `preference=0`, which no route has.

| option | result |
|---|---|
| Enumerate the reachable weights | Not built: a delay has millions of values. |
| Enumerate the reachable truth values of the policy's tests | Not built: exponential in the independent communities, and the result changes with every edit. |
| Start from all short clauses and drop those that fail (Houdini) | Not built: thousands of clauses in each circuit, and a second pass to make them readable. |
| Add one clause for each counterexample, and drop it when a reachable weight refutes it | Kept. The circuits are small, and the result is nearly minimal, so filter edits keep it. |

A breadth-first search on the evaluator runs first. It supplies reachable weights, which rule out most wrong clauses,
and it ends the matter for a policy with a short path to a violation. Unrolling the circuit would find every short
path, but a set is encoded relative to the attributes of one link, so each hop would need its own encoding.

An invariant reads only the weight. One that read the router or prefix would not hold for a stale route after an
attribute changes. It does not read the members of a sequence, because the engine drops those that only a loop repeats.

## Compatibility

Pairwise compatibility is not transitive once invariants exist, so the export uses a key: the order of the weights and
everything that the proof assumes about them. The first draft of the key missed two such assumptions: an inactive arm of
a union holds its reset weight, and a set has only members of its declared domain. The second would make every new
community incompatible, so the proof is repeated with unbounded domains, and the domain is in the key only if that fails.

`lex(delay, cost)` and `lex(cost, delay)` with equal bounds are safe together if fields correspond by position, but no
engineer means that. The pairwise check therefore also refuses a name that has moved.

## Sharing the core IR

The prover does not use the core IR. The IR is a program specialized to one link, with no attributes left, and the
prover quantifies over attributes. Its rule index finds the rules of one link, while a slice selects rules by their
effect. Sharing needs symbolic operands and spans in the IR, and would remove only `encode/operation.rs`.

## RPKI

Origin validation is lowered to prefix lists and comparisons, so no consumer has a new case. The search over AS numbers
splits at the highest differing bit, not at the median, so that a refreshed export changes only a few subtrees.
