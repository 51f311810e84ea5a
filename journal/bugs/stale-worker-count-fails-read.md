# A read failed if the leader lost a worker that had just connected

Found by CI: `routes_are_read_through_the_next_leader_once_the_workers_lose_this_one` failed once, and then in 1 of 25
repetitions. `routes` exited with 3 and "no worker hosts routes", although both followers heard the worker.

**Cause.** A leader with no routes to report fails the read as `unavailable`, which the client repeats, only if another
controller hears more workers. It took that number from the periodic reports. Each controller counted its workers once per
heartbeat interval, and the leader fetched the reports once per interval, so a connection was missing for up to 500 ms.

**Fix.** A controller counts again when a worker connects, and the leader requests new reports before it fails such a read. A
controller that does not answer within half of `failure_timeout_ms` counts with its periodic report. Waiting for two
intervals instead would only have made the race rarer, and a pause in the test would have hidden it.

**Cost.** A read that finds no worker opens a connection to each follower. If one has just gone silent, the error comes up to
2 s later.

**Test.** `routes_are_read_through_the_next_leader_if_the_worker_has_just_connected` lengthens the heartbeat interval. It
failed in 5 of 5 runs without the fix. The assertions and timing of the older test are unchanged.
