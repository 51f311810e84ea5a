# A leader that had lost its workers said that no worker hosts routes

Left open by the fix for a leader that no worker reaches, which an independent test of 0.5.0 had found. Until the leadership
moved, `routes` and `explain` exited with 3 at once, and `audit` failed with every router missing.

**Cause.** The leader took a worker that it did not hear for one that hosts no routes.

**Fix.** If the leader has no routes to report and another controller hears more workers, the read fails as `unavailable`. The
client repeats it, and the next leader answers. Waiting whenever a worker is unreachable would instead break the promise that
a read fails at once if all workers are off. If no controller hears them, the messages name both possible causes.

**Cost.** Such a read waits for the transfer. `status` still answers at once, and shows the workers as `unreachable`.

**Test.** `routes_are_read_through_the_next_leader_once_the_workers_lose_this_one`.
