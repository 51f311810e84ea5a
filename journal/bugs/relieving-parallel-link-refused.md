# A parallel link that relieved an overload was refused

Found by an independent test of the core. Adding an equal link beside one at 500% left both at 250%, and was refused as
an `overload`.

**Cause.** A new link was compared with a utilization of 0.

**Fix.** Its overload is preexisting if a parallel link was busier in the base, and the load between the two routers does
not rise. Without the second condition, a thin overloaded link would excuse any traffic that a large new link attracts.

**Test.** `new_parallel_link_that_relieves_a_busier_one_is_no_overload` in `crates/metaroute/tests/gate.rs`.
