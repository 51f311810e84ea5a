# The change index survived a restore

- **Found by** an independent test of the operator's tools.
- **Symptom.** A controller that had started before the restored one later refused a safe edit with "version 4 is not in the history".
- **Cause.** The index of changed lines lives as long as the process, and kept the versions that the restored snapshot discarded.
- **Fix.** The index stores the number, time and source hash of its newest version. A search starts with an empty index if the archive has another record there, or if a read failed. A reset at the installation of a snapshot was rejected, because a search in progress could fill the index again.
- **Other caches,** checked by reading: contents and networks are keyed by hash, rollout ages by request ID and submission time, and a worker compares the whole configuration before it keeps a table.
- **Cost.** Each search reads one or two more version records; not measured.
- **Test.** `versions_that_a_restore_discarded_do_not_affect_later_edits` in `controller/src/resolution/tests.rs`.
