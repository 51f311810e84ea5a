# The fault harness could report the expected exit of a controller with a full disk

Found by reading, in an independent check of the harness. No run showed it.

**Cause.** The repair restarts a controller that has exited, and any later exit is a violation. A write that failed just before the
repair ends the process just after it.

**Fix.** `full-disk` and `full-catch-up` lift the limit first, and wait up to 5 s for that exit. A controller that keeps running is
not restarted, and must still recover.

**Review.** An independent review found the wait right, but less strict: it excused an exit for any cause in those 5 s. The repair now
restarts a controller only if that process logged a failed write. Any other exit is a violation.

**Test.** Those two faults, and `faults/tests/test_cluster.py`.
