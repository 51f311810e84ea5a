# A change satisfied `origin` with a router that it added

Found by an independent test of 0.5.0. Under `origin role=owner`, a change added a router with that role and moved the
packets to it.

**Cause.** `VersionRule::Both` was applied only to the routers of the base.

**Fix.** A new router does not match under that rule. The exception is a selector that lists its name, because then the
author of the assertion chose the router.

**Cost.** A new origin router under such an assertion takes two changes, or `--allow assertion`.

**Test.** `new_router_satisfies_origin_only_by_its_name` in `crates/metaroute/tests/gate.rs`.
