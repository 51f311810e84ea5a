# A replaced machine revived a deposed leader

- **Found by:** an independent test of the operator's tools.
- **Symptom:** three machines had one controller and one worker each. The leader's was cut off, the others confirmed writes and lost
  power, and one returned with empty disks. The deposed leader served again: a revoked token worked, and new writes forked the history.
- **Cause:** the restart gate ignored a worker only while it had stored nothing. The empty worker copied a manifest from the deposed
  leader's worker within seconds, and the two then counted as a majority.
- **Fix:** the gate counts a worker only once a leader has admitted it on that disk. What peers relay still raises the bound.
- **Wrong guess:** that any directive suffices. The cluster test got one from a leader that had just lost its quorum.
- **Rejected:** counting by `admitted_boot_id`. A peer's report of a stop clears it on an intact disk, which could block a restart
  while one machine is lost.
- **Cost:** in that state, the cluster waits for the third controller.
- **Tests:** `empty_machine_follows_no_deposed_leader`, `replaced_machine_revives_no_deposed_leader`.
