# The install loop missed files

Found by an independent test of 0.5.0. `--force` restored an edited file but did not list its router. The documented
loop also missed `Z%C3%BCrich.conf`.

**Cause.** The list compared only the hashes of two exports, and had router names where the loop needed file names.

**Fix.** Every written file is listed. The report's `changed_files` has the file names, and the loop uses it.

**Cost.** None.

**Test.** `a_restored_file_is_listed_with_its_name` in `crates/metaroute/tests/bird/updates.rs`.
