# A rejection blamed a tie although a route improves

Found by an independent test of 0.5.0. `check` blamed a delay of 0, and rejected the policy again once the delay was
positive.

**Cause.** A bounded search for a reachable violation replaced the solver's improvement with the only thing that it
found, a tie.

**Fix.** A tie replaces an improvement only if an inferred invariant proves that no route improves. Trying the constants
of the policy in the search would have found this instance, but the search stays bounded, so that was not built. Always
showing the improvement would blame weights that an export filter makes unreachable. The cost is one more inference, for
rejected policies only.

**Test.** `tie_is_shown_only_if_an_invariant_excludes_every_improvement`.
