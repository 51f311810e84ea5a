# A restore forgets a worker that was added after the backup

Found by an independent test of operations. If that worker is cut off, later rollouts deploy while it keeps a discarded version and
calls it confirmed.

**Cause.** A restore takes only counters from the superseded history, not its members.

**Open.** No fix was tried. The runbook says to turn such a worker off.

**Test.** The expected failure `worker_that_was_added_after_the_backup_is_listed_after_the_restore`.
