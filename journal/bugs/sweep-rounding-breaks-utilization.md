# Rounding broke `max utilization` in a sweep

Found by an independent test of the core. Removing a /24 that followed its /16 changed no load, but four failures were
listed as worse.

**Cause.** Each flow is rounded when it is divided among parallel links, so the versions differed by 1 bit/s.

**Fix.** The sweep compares utilizations with the gate's tolerance, both with the base and with the intact network.

**Test.** `rounding_among_parallel_links_breaks_no_utilization_limit` in `crates/metaroute/tests/failures.rs`.
