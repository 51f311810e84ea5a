# A slow backup ignored `--timeout`

Found by an independent test of 0.5.0.

**Symptom.** `cluster backup --timeout 2` over a slow link succeeded after 20 s.

**Cause.** The client waited for as long as the leader answered probes.

**Fix.** An explicit `--timeout` is the [deadline of the command](stalled-disk-ignores-timeout.md). The default restarts with
each part received, so a long transfer succeeds and a stalled one ends. `routes` and `history` do the same. No default limit
at all would wait forever for a stalled disk.

**Cost.** A backup whose first byte takes more than 97 s needs `--timeout`.

**Test.** `slow_backup_outlasts_only_a_timeout_that_restarts_on_progress` in `crates/api/tests/http.rs`.
