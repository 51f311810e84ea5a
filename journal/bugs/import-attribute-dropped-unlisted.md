# Attributes named `id` or `source` vanished

Found by an independent test of 0.5.0. They were in no column and not listed.

**Cause.** They shared a namespace with the format's own values, and the first value won.

**Fix.** They get the prefix `input_`. Other repeated names, and the `id` and `key` of edges, are listed as omitted.

**Cost.** None.

**Test.** `containerlab_labels_with_structural_names_are_copied` in `crates/import/tests/import/inventories.rs`.
`graphml_data_with_a_structural_name_is_copied_or_listed` in `crates/import/tests/import/graphs.rs`.
