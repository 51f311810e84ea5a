# A worker confirmed its version after a pause

Found by an independent test of 0.5.0, by reading, and reproduced in the simulator. A paused worker can be marked as stopped and
skipped by rollouts. If it resumed in isolation, it said `is_version_confirmed: true`.

**Cause.** A pause ended the admission, but not the confirmation. Heartbeats that had waited in its sockets also renewed that.

**Fix.** A pause ends the confirmation, and only a heartbeat of a current session renews it.

**Cost.** If all workers are paused while there is no quorum, their reads exit with 1 until it returns, as after a restart.

**Test.** `a_pause_ends_the_confirmation_of_the_version_until_a_peer_renews_it`.
