# The fault harness missed the rollback of an overwritten cell

Found by reading, in an independent check of the harness. No run showed it.

**Symptom.** An engineer sets a cell, a colleague overwrites it, a rollback returns to a version before both, and the cell is set again.
The cluster rightly refuses the engineer's next edit from the same files. The harness would have reported that refusal, and accepted a commit.

**Cause.** `has_rolled_back_edit` recognized a rollback only by the values before and after it, and here neither is one of the edit.

**Fix.** The history records the target of each rollback. The versions in between count as rolled back, unless a later rollback discards that one.

**Test.** `OverwrittenCellTest` in `faults/tests/test_edits.py`.
