# The deadline of a command hid why a write was not confirmed

Found by CI. A rollout just after a controller and two workers had failed reported only its timeout, in 3 of 24 runs.

**Cause.** The leader accepted the rollout before it had detected the failures, refused it at its timeout, and then
waited 8 s for witnesses. The client gives up after 7 s.

**Fix.** The wait for witnesses ends at most 4 s after the timeout or the result of the write, whichever is later. The
test is unchanged.

**Test.** `old_disk_loses_no_version_after_a_change_of_workers`.
