# An equal parallel link violated `max-increase`

Found by an independent test of the gate's fixes. A path had an empty `delay_us` on one link. The gate refused a second,
equal link on another hop of it. 0.5.0 passed it.

**Cause.** A path with an unknown sum violates the assertion if it changes, and every new member of a bundle counted as
a change.

**Fix.** A member is no change if its value is at most the known value of a member that the hop had. Sweeps use the same
rule.

**Cost.** Not measured.

**Test.** `parallel_link_that_is_no_slower_does_not_increase_an_unknown_sum` in `crates/metaroute/tests/gate.rs`.
