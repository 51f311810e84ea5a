# Moving both origins into one region passed `survives region`

Found by an independent test of 0.5.0. Deleting the second origin was refused, but moving it to the region of the first
passed.

**Cause.** A failure of all origins counted only if the new origins were a strict subset of the old ones.

**Fix.** It counts if the change removes an origin, and the base had redundant origins under that failure or under every
failure of its kind. Counting it after any removal would refuse the move of a sole origin, because the base survives the
failure of the new router.

**Test.** `moving_redundant_origins_into_one_failure_violates_survives` in `crates/metaroute/tests/gate.rs`.
