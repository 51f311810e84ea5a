# Reserved IPv4 prefixes were exported

Found by an independent test of the clients and connectors. 169.254.0.0/16 and 240.0.0.0/4 were announced, although the
manual says that they are refused.

**Cause.** The list of blocks lacked both.

**Fix.** A prefix inside either is refused.

**Cost.** A network with such a prefix no longer exports.

**Test.** `refuses_reserved_ipv4_prefixes_but_not_those_that_cover_them` in `crates/metaroute/tests/bird/refusals.rs`.
