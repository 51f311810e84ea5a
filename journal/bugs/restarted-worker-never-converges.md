# A restarted worker never converged

**Found by** an independent test of 0.5.0.

**Symptom.** A rollout added or removed a rule with no effect, such as `if route.communities has 2 then add 1 else add 1`. A worker
that restarted afterwards and its peers refused each other's updates for ever. With a second tested tag they converged on wrong routes.

**Cause.** A derived model kept the old statement of each link whose guard was false. That statement is equivalent to the new one,
but tests other tags, and a route carries only the tested tags. So the layout of a weight depended on the versions that a process had
seen, and workers exchanged packed weights without comparing layouts.

**Fix.**

- A link keeps a statement only if the rules of that part are identical and its attributes equal. Guards now only select what to repair.
- The range of the originations is reused only after comparing the columns that it was computed from.
- A worker sends a hash of its layout and of the prefixes of each lane when it joins a view. Peers that differ exchange no routes,
  and each compiles the version again with empty caches. If they still differ, `status` shows an error.

A stricter guard, false only where the statements are identical, would have kept the speed. It was not built: its exactness would
rest on every simplification in the specializer.

**Cost.** An edit specializes the part that it changes for every link. The join message has a new field.

**Tests.** `rule_without_effect_gives_the_layout_of_a_fresh_model` in `crates/engine/tests/oracle/history.rs`, and
`crates/worker/src/routing/table/tests.rs`.
