# `AS3.0` was the same owner as AS 3

Found by an independent test of the core. A longer prefix with the `origin_as` `AS3.0`, which is 196608, took the packets
of AS 3 and was no diversion.

**Cause.** The cell was first parsed as an integer, and that accepts a spreadsheet's `3.0`.

**Fix.** After `AS`, a dot means asdot. A bare `3.0` is ambiguous and stays 3, because reading it as asdot would give
every prefix another owner when a tool rewrites `64500` as `64500.0`.

**Test.** `asdot_number_that_ends_in_zero_is_not_its_high_half` in `crates/metaroute/tests/gate.rs`.
