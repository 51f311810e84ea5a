# `status` showed a controller with a stalled disk as `up`

Found by a review of the known faults, and reproduced by blocking the fsync of a follower. The cluster looked healthy
although it could not lose another controller.

**Cause.** Controllers [report a stalled disk](stalled-leader-keeps-leading.md) to each other, but only elections used that.

**Fix.** `status` shows such a controller as `recovering`, because it can store neither a vote nor an entry, and names the disk in `error`.

**Cost.** A controller is also shown so during a slow write, once that has taken half of `failure_timeout_ms`. A disk that stalls while
it is idle shows at its next write.

**Test.** `status_shows_the_stalled_disk_of_a_controller`.
