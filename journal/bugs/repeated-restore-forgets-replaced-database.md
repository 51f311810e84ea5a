# A repeated restore forgot the database that the first one replaced

Found by an independent check of the storage fixes. After `cluster restore` ran twice without a start in between, a write that
preceded both blocked the restore. It did not block a single one.

**Cause.** The second restore read only the pending database, not the lineages that it had recorded.

**Fix.** A pending restore passes its known lineages on.

**Test.** `write_that_the_replaced_database_had_does_not_block_a_repeated_restore`.
