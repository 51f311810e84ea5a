# Four fault checks were weaker than their promises

Found by an independent review of 0.5.0.

| check | what passed | now |
|---|---|---|
| `check_deployed_version` | A stale read at a worker that was skipped at any time of the run. | The read must overlap the skip, which ends when its repair has converged. |
| `check_refusals` | Both refusal and commit of files whose inventory variant was undone. | Each request records the versions deployed from its directory. A rollback of one requires the refusal, and anything else the commit. |
| "not confirmed despite a quorum" | Any read at a worker, which cleared `has_quorum` in a reply with an unconfirmed version. | `check_version_confirmation` also uses the worker's earlier replies and the faults. The worker [changed too](bugs/read-denies-quorum.md). |
| `faults.remote` | Any conflict, failed assertion or timeout. Any route table, if one of its possible states had no known hash. | The edits, a simulation or a fault must predict the refusal. Such a table must equal a known one, so `record` simulates the states around each outage. |

A run of `faults.remote` with the regional policy also showed two false violations of the old checks. They reported the
rejection of the generator's unsafe edit, and a correct merge that put two operands of `or` on one line.

**Limit.** The model of conflicts permits one between any edits of adjacent lines, although some of those must merge.

**Cost.** After its load, `record` runs a few simulations for each outage, and one for each failed assertion.

**Tests.** `test_old_unconfirmed_version_outside_the_skip`, `UndoneVariantTest`,
`test_unconfirmed_read_denies_the_quorum_in_the_status_of_its_worker`, `RefusalTest` and
`test_wrong_table_while_a_worker_returns_and_one_state_is_unknown`, in `faults/tests`.

## Two missing faults

No fault delayed `fsync`, and `full-disk` fails the first write, so it never reached a snapshot transfer.

- `slow-fsync` preloads a small C library. Attaching `strace` would stop the node at every system call, and needs `ptrace`.
- `full-catch-up` raises the file size limit after each exit, so it needs no knowledge of the database's size. On 0.5.0 its first
  run left a controller `recovering` for the whole limit of 90 s.

## Two more weak checks

Found by a later review of the fixes.

| check | what passed | now |
|---|---|---|
| The simulator's `check_active_versions` | Any old version on an empty or marked disk, if it was unconfirmed. | The worker has no quorum, the version is the one on its disk, and every later deployment skipped it. An empty disk may have only a version that was stored by such a worker, or by one that was marked by an operator or has an old disk. |
| `full-catch-up` | Any exit of the controller, such as a panic. | The process must have logged a failed write. |

**Tests.** `the_check_of_active_versions_rejects_a_stopped_worker_that_lost_an_acknowledged_version` and
`test_other_exit_during_a_catch_up_aborts_the_run`.
