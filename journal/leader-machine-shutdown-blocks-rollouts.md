# A worker that shuts down with the leader stays unreachable

Found by an independent check of the restart gate. Release 0.5.0 has it too. In 4 of 5 clean shutdowns of the leader's
machine, its worker stayed `unreachable`, so rollouts were refused until `cluster mark-stopped`.

**Cause.** By reading: the worker sends `Stopped` once, and only a leader records it.

**Fix.** None yet. Followers could keep the message and replay it when they are elected.

**Test.** `worker_that_shuts_down_without_a_leader_counts_as_stopped` is expected to fail.
