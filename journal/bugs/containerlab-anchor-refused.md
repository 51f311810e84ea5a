# A lab with a shared anchor was refused

Found by an independent test of 0.5.0. 120 nodes with `<<: *router` exceeded a limit of the YAML parser.

**Cause.** Its default limits on aliases, merge keys and nodes are constants.

**Fix.** The limits grow with the size of the file. Exponential expansion is still refused.

**Cost.** None.

**Test.** `containerlab_nodes_share_an_anchor_but_expansion_is_bounded` in `crates/import/tests/import/inventories.rs`.
