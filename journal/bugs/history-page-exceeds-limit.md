# A page of the history exceeded 64 MiB

Found by an independent check of stored versions. With 1,000 assertions, one page had 216 versions and 69.2 MiB.

**Cause.** Large records are now compressed, and the page counted their stored length.

**Fix.** It counts the length of the JSON, which decompresses each record once more.

**Tests.** `a_page_of_compressed_versions_ends_at_64_mib` reads the history of a cluster. See also
`compressed_record_has_the_length_of_its_json` in `crates/controller/src/state/archive.rs`.
