# BIRD loses packets during a compatible change

Found by the project's tests of changes under traffic; see [bird-generations.md](../bird-generations.md).

**Cause.** Suppose that `c` reaches `a` through `b`, and an edit denies the direct route of `b`. BGP advertises only the selected
route, so `b` knows no other. It removes the route from its kernel, and gets a new one only after `c` has handled the withdrawal.
BIRD's counters show one kernel withdrawal for each prefix. An edit that changes an origination's weight and moves `c` to a route that it
already knows causes none, so reloading the exported file is not itself a cause.

**Fix.** None. These options were considered and not built:

- With `add paths`, `b` would know the direct route of `c`. But `c` still forwards to `b` at that moment, so the packets would loop.
- To lose nothing, `b` must withdraw its route and keep forwarding by it until `c` has switched. A filter cannot wait, so that
  takes a second pass, as an incompatible change does. Every new `deny` would then have no effect until `--finish`.

**Tests.** In `crates/metaroute/tests/bird/changes.rs`, `a_compatible_change_that_reverses_a_hop_withdraws_no_route` is expected to
fail, and `a_compatible_change_to_an_advertised_route_withdraws_none` is its control. Both read counters and send no timed traffic.
