# Writes stayed refused while the workers reached only a controller that the leader did not

Found by an independent test of storage.

**Cause.** A leader hands over only to a controller whose report it receives.

**Fix.** Reports also say how many workers the sender's peers hear. The leader hands over to the third controller, which brings the
cut-off one up to date and hands over again. If neither reaches that one, no quorum hears a worker, and writes must stay refused.

**Cost.** Two handovers, each after `failure_timeout_ms`.

**Test.** `leadership_reaches_the_controller_that_hears_the_workers_through_the_third`.
