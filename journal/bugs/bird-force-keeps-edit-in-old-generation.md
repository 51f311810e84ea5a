# A manual edit survived in the old generation

Found by an independent test of the clients and connectors. After an incompatible export with `--force`, a router kept a
`reject` that was in no policy.

**Cause.** The old section was copied from the file unchecked.

**Fix.** `export.json` has a hash of each section, and a section that differs refuses the export. It cannot be rebuilt,
because the old policy is not stored. The file's hash alone would also refuse edits outside the section, and the repeat
of an interrupted export.

**Cost.** One more hash for each router. A manifest of an earlier release has none, so there any changed file refuses an
incompatible export.

**Test.** `an_edit_of_the_old_generation_is_never_adopted` in `crates/metaroute/tests/bird/updates.rs`.
