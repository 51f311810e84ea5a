# A leader with a zeroed page never handed over

- **Found by** an independent test of the operator's tools.
- **Symptom.** With one page of the leader's database zeroed, every `cluster backup` and `history` failed with "a bug in metaroute", and the leader logged no damage.
- **Cause.** redb panics on a page of an unknown type. The request caught the panic, and only an `Err` marked the database as damaged. An `Err` in the search for the first row of a range did not mark it either.
- **Fix.** All reads of the archive and of a snapshot's state go through `Database::detect_damage`, which treats a panic like an error. The history and the list of refusals report damage as `unavailable`, so the client retries at the next leader. The writer thread has [its own fix](zeroed-page-aborts-writer.md).
- **Cost.** One `catch_unwind` for each row; not measured.
- **Tests.** The two `zeroed_page` tests in `tests/cluster/backups.rs`.
