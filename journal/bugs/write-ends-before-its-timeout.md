# A write exited with 3 long before its timeout

Found by an independent test of storage. With a controller down, a write sent just as the leader lost its workers failed after 8 s,
whatever `--timeout` was.

**Cause.** The wait for witnesses had a fixed limit, and its error said that the request's timeout had passed, which clients do not retry.

**Fix.** The error is `unavailable`, so the client retries with its request ID until its own timeout. The message also blamed a
controller that does not answer when all answered but their disks were slow; it now distinguishes the two.

**Test.** `entry_that_a_controller_lacks_needs_workers_as_witnesses`.
