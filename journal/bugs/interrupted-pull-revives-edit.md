# An interrupted pull revived an edit

Found by an independent test of 0.5.0.

**Symptom.** The files that an interrupted `pull` had written counted as local edits, and were deployed after their version
was rolled back.

**Cause.** `pull` wrote the files one by one and the record last.

**Fix.** `pull` first stores the new base and all pending writes in the record, atomically. The next `pull` completes them,
and other commands refuse until then. A pending file that was edited meanwhile is an error that names it.

**Cost.** Changed files are written twice, and synced.

**Test.** `the_next_pull_completes_an_interrupted_one` in `crates/metaroute/tests/cluster/checkouts/pulls.rs`.
