# A worker with a zeroed database stayed unreachable

Found by an independent test, as a lead. A worker whose `worker.redb` was empty or had only zero bytes exited at every start, and
so did a controller with a zeroed file.

**Cause.** Such a file counted as damaged, and a node leaves a damaged file to the operator.

**Fix.** It has nothing to recover, so it counts as missing, and the node catches up. A file with any other content is still kept.

**Cost.** None.

**Test.** `node_with_an_empty_or_zeroed_database_catches_up`.
