# A canary ignored `simple_sequence`

**Found by** an independent test of the core.

**Symptom.** A canary that turned `sequence` into `simple_sequence` lost no route and passed the gate, although its routers
prohibit repeated members. In the other direction they went on prohibiting them.

**Cause.** `mix_version` selected the actions by router, but took each component's kind from the first version.

**Fix.** If the versions differ, the mixed sequence is simple, and each `prepend` of the other version is marked as exempt.
A condition `route.path has X` before each `prepend` would not do: it reads the route before
extension, and so misses a repeat within one `do`. Calling the versions incompatible would refuse a safe change.

**Cost.** None.

**Test.** `only_the_routers_whose_sequence_is_simple_prohibit_a_repeat` in
`crates/analysis/tests/analysis/canary.rs`.
