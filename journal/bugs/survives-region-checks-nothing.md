# `survives region` held without regions

Found by an independent test of 0.5.0. With no column `region`, the assertion held and `sweep --failures region` tried
nothing.

**Cause.** Only `srlg` was tested for its column. Likewise, only a selector with several conditions was tested for
matching no router.

**Fix.** `list_missing_groups` tests both kinds for assertions and sweeps. Any selector that matches no router is an
error.

**Test.** `new_assertion_that_checks_nothing_is_an_error` in `crates/metaroute/tests/gate.rs`.
