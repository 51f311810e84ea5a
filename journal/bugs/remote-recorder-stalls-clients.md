# The recorder of `faults.remote` stalled its own clients

Found by [run 6 of the fault test of the target size](../target-size-on-one-machine.md).

**Symptom.** Two faults had no correct audit before their repair, and a `routes` with a timeout of 30 s took 51 s. The audits of the driver,
which is another process, had succeeded in both faults.

**Cause.** To describe an edit, the recorder searched its changed lines for file names. For a refresh of the RPKI export, one search takes 5.7 s
on an idle machine and holds the interpreter's lock, so no client thread runs. The record has 12 gaps of 8 to 15 s in which nothing ended, each at such an edit.
Earlier BGP runs described only two of these edits. The stricter checks describe all.

**Fix.** Only policy modules are searched. No limit or check changed.

**Test.** `test_data_file_is_not_searched_for_file_names` in `faults/tests/test_remote.py`.
