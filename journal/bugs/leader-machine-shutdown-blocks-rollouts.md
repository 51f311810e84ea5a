# A worker that shut down with the leader stayed unreachable

Found by an independent check of the restart gate. Release 0.5.0 has it too. In 4 of 5 clean shutdowns of the leader's
machine, its worker stayed `unreachable`, so rollouts were refused until `cluster mark-stopped`.

**Cause.** The worker sends `Stopped` once to each controller, and followers dropped it.

**Fix.** Each controller keeps the message with the worker's connection. While its state lists that process as running, it
names it in its reports to the other controllers, and the leader acts on all reports. The message names a boot ID, so a late one cannot
mark a newer process.

**Rejected.** A replay at the election alone: the next leader may be a controller that was down at the shutdown.

**All controllers stop.** The message was first kept in memory only, and lost if all controllers stopped before there was a leader. Storing it seemed to need
a new database format. It does not: that a process has ended stays true, so a file beside the database may be lost or outdated without harm.
The exception is a restore, whose state can name that process although a later one runs. So an entry holds only in its own history.

**Cost.** One more field in the controllers' reports, which is normally empty.

**Tests.** `worker_that_shuts_down_without_a_leader_counts_as_stopped` and `follower_tells_the_leader_of_a_shutdown_that_it_missed`.

## A later process erased the message

Found by an independent check of that fix. If the worker was stopped, started and stopped again with no leader, it stayed
`unreachable`. The new connection replaced the record of the first shutdown, and the log did not know the second process. A controller now
carries the shutdown of the registered process over to the next connection, at the cost of one more boot ID in memory.

**Test.** `shutdown_counts_after_a_later_process_of_the_worker_has_connected`.
