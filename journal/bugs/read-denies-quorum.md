# A worker's read denied the quorum that its status reported

Found by an independent review of 0.5.0. Between its admission and its catch-up, a worker answered `audit --node` from its old
manifest with `has_quorum: false`, while `status` said true.

**Cause.** The fault harness had once reported "not confirmed despite a quorum". The repair then cleared `has_quorum` in such
a reply, which left the old routes in it and disabled the check.

**Fix.** Such a read waits until the worker has caught up or has lost its quorum, and is then repeated.

**Cost.** It takes as long as the catch-up, or times out.

**Test.** `a_read_waits_until_the_admitted_worker_has_caught_up`. It replaces the test that required the cleared field.
