# `faults.remote` was weaker than the promises that it checks

Found by reading, in an independent check of the harness.

| it accepted | it now requires |
|---|---|
| A timeout that overlapped any fault or recovery, even of one controller or for one second. An error or a `committed` was not judged, because the client repeats the request. | That an outage overlapped the request, and left it no 30 s in which a version could commit. |
| Any conflict of nearby lines, and any merge. | A conflict or a merge wherever the documented rules decide it for two edits of one line each. |
| Any `passed` or `deployed`, whatever its assertions. | The same decision, diff and, for a verdict, digest from `simulate --gate`. |

No promise bounds the duration of a rollout. The 30 s are a third of the default timeout; at the target size, a burst without faults took 13 s.

A complete model of the merge would need the parser, and would no longer be independent. So edits of several lines, and shadowing
through definitions, can still merge unnoticed. The contents of each version are checked as before. On a running cluster, 80 pairs of edits, which cover each rule,
all had the predicted outcome.

**Cost.** One more simulation for each accepted edit. At the target size, `--gate-seconds` limits them to a sample.

**Test.** `ConflictTest`, and five new tests of `RefusalTest`, in `faults/tests/test_remote.py`.
