# The fault harness could report the expected exit of a controller with a full disk

Found by reading, in an independent check of the harness. No run showed it.

**Cause.** The repair restarts a controller that has exited, and any later exit is a violation. A write that failed just before the
repair ends the process just after it.

**Fix.** `full-disk` and `full-catch-up` lift the limit first, and wait up to 5 s for that exit. A controller that keeps running is
not restarted, and must still recover.

**Test.** None besides those two faults.
