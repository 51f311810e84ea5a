# Disks of a trial restore let a backup replace a newer one

Found by an independent check of the backups. The disks of an earlier trial restore replaced those of a cluster, and its
next backup overwrote a file with a newer version.

**Cause.** A history that no restore started has no ID, so `find_lost_version` takes every restore for a later one.

**Fix.** None yet.

**Test.** `disks_of_a_trial_restore_do_not_replace_the_last_backup` is expected to fail.
