# Opposite edges lost or shared values silently

Found by an independent test of the clients and connectors. `drained 1` on one edge drained both directions, unlisted.

**Cause.** The merge filled in the other direction and recorded nothing. It also dropped the second edge's `length_km`
and `reverse_` values.

**Fix.** Shared values are listed, because `links.csv` cannot leave only the reverse direction absent. The second edge's
values are used.

**Cost.** None.

**Test.** `opposite_edges_keep_their_lengths_and_list_one_way_values` in `crates/import/tests/import/graphs.rs`.
