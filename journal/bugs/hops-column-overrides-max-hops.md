# A column named `hops` changed `max hops`

Found by an independent review of 0.5.0. With `hops` of 0 in `links.csv`, no path violated `max hops`.

**Cause.** The cell took precedence over the documented count of links.

**Fix.** `hops` always counts links.

**Test.** `hops_counts_links_even_if_a_column_has_that_name` in `crates/metaroute/tests/gate.rs`.
