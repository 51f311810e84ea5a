# One old machine overwrote a confirmed version

- **Found by:** an independent test of the operator's tools.
- **Symptom:** version 2 was deployed while machine 3 was off. After a power cut, machine 1 returned from a snapshot and machine 2 booted
  last. The cluster served version 1, and then erased version 2 from controller-2.
- **Causes:** the restart gate of the old controller relied on the equally old worker. And only workers witnessed a write while a
  controller was down, so controller-2 took the entry for an uncommitted one.
- **Fix:** all controllers keep storing the newest position that they all have. A controller that starts without it counts only workers
  that a leader has updated to it. A write that a controller lacks is confirmed only once both others have witnessed it.
- **Rejected:** protecting the positions that workers report in `verify_leader`. The leader's entries can arrive before any report.
- **Cost:** one more fsync on each controller after writes, at most twice per `heartbeat_interval_ms`. While a controller lags or is
  down, a confirmation waits for one more request and fsync.
- **Later:** if the snapshot had everything that machine 3 knew it had, the old state was served until machine 2 connected. The disks
  then equal those after a power cut and the loss of machine 2, so only one of the two cases can be served. Serving was the first choice,
  and gave a wrong answer after three faults. Now workers of the controller's own machine do not count, which costs a wait after two.
- **Tests:** `old_controller_with_an_old_or_empty_worker_waits_for_the_intact_controller`,
  `leader_on_an_old_disk_erases_no_write_that_two_controllers_confirmed`,
  `machine_that_reverts_without_evidence_serves_no_old_state`.
