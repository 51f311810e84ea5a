# A controller's disk grew far faster than the edits

Found by an independent test of 0.5.0.

**Symptom.** With a BGP policy of 1,850 files, the test saw 2 MB for each change, where the docs promise about the bytes changed.
Counting the records of a backup gave about 190 KiB, or 280 KiB in redb's pages. The 2 MB were not reproduced. redb doubles its file
when it is full, which can look like that over a few dozen changes.

**Cause and fix.** KiB for one `verify` and its rollout, on `carrier` with about 100 assertions:

| record | before, 60 changes | after, 300 changes | fix |
|---|--:|--:|---|
| the edited chunks, each of about 32 KiB | 80 | 1 | A node is a patch of the one that it replaces, if that saves half. |
| the hashes of all files | 41 | 1 | The same. |
| the verdict, once in the version and once under the request ID | 62 | 8 | JSON records from 8 KiB to 4 MiB are compressed. |
| the dry run and the edit's hashes | 5 | 5 | |

A deeper tree of files would also shorten the list of hashes, but would change the identifier of every stored policy.

**Cost.** Reading an old version applies up to 32 patches for each edited node. Both encodings are part of database format 7, and
older records are read as they are. Nothing is pruned: 300 such changes an hour take about 160 MiB of pages a day.

**Tests.** `edits_of_a_policy_with_many_files_store_about_their_own_bytes` in `crates/controller/src/history/content.rs`, and
`large_record_is_compressed_and_its_plain_form_is_still_read` in `state/archive.rs`.
