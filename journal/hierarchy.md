# Local preference without a hidden component in the policy

**Problem.** A carrier's ordinary preferences (backup customer 110, customer 120, peer 100) were rejected, rightly: on a network
with a cycle of providers they can oscillate. Users had to add a component and compute two columns, and a wrong cell silently
filtered a customer.

**Constraint.** The engine, its repair and the digest all need a strictly monotonic order. So the order that runs cannot be the
operand's. It must refine it without changing any router's selection.

| option | result |
|---|---|
| Rank by the class (customer or not), then the AS's height or depth, then the operand. | Safe even if a preference is in the wrong band, but then it silently selects other routes than a router would. No counterexample can run, because the generated order always settles. Not built. |
| Rank by the *band of the preference* with the height or depth, then the operand, then the class. | Equal to the operand's order at every router, for rejected policies too. So the existing search finds their oscillations. Chosen. |
| One potential that each link increases (`add` of a derived link attribute). | Needs no guard against stale routes, but still branches on the class. Not built. |

Band and level share one 9-bit component, and the class takes one bit.

The obligation is then a fixed invariant over the two generated components, which the existing verifier checks. Inferring it
would name the wrong culprit: the later `set 120` that improves the route, not the `set 90` that broke the band.

Following the band would copy the preference's whole list of rules to the level. A pass over the rules for each relation shows
where no rule can leave the band, and there the level is one assignment.

A preference from a column cannot be proved. Binding checks its cells, together with the cycle test, in time linear in the links.

The test that matters runs the operand alone, with a hand-written valley-free filter, under the ordinary path-vector protocol with
random schedules. It must reach the routes that the engine computes with the generated order.
