# Leads on operations that no longer show

An independent test of 0.5.0 left these leads.

- **A worker with a zeroed page aborts.** Each nonzero page of a worker's and a controller's database was zeroed in turn, after a
  clean stop and after a kill. Of 108 starts, 47 exited with 2 and 61 still ran after 0.4 s. None aborted.
- **A moved controller that leads reaches no worker.** It now [hands over](leader-cut-from-workers.md). A rollout deployed while the
  workers still had its old address.
- **`restore` does not sync the other controllers' directories.** `retire_database` does.
- **`ChangeIndex` grows with the history.** It still does, until the controller restarts. Not measured.
