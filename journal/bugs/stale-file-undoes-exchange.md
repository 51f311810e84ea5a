# An outdated inventory undid an exchange between parallel links

Found by an independent test of 0.5.0. One author exchanged the metrics of two parallel links. An older inventory with
no base undid that, and was not refused.

**Cause.** A cell was identified by its pair of routers, so the removed and the added values cancelled.

**Fix.** Each changed cell of a parallel link is also hashed with the index of its link. Unchanged links are left out,
so inserting one before them undoes nothing.

**Test.** `an_exchange_of_cells_between_parallel_links_is_a_change` in `crates/merge/tests/reversals.rs`.
