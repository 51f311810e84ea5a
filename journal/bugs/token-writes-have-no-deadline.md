# Token and assertion writes had no deadline on the server

Found while adding the deadline of commands. With a stalled disk, an HTTP client without its own timeout waited without limit.

**Cause.** These requests have no `timeout` field, and the server limited only those that have one.

**Fix.** An attempt ends with 503 after 20 failure timeouts, 80 s by default. With 504, a command with a longer `--timeout` would not retry.

**Tests.** `the_server_ends_a_write_without_a_timeout_if_the_disks_stall`. For a request that has a `timeout`,
`the_server_ends_a_joined_rollout_at_the_timeout_of_the_request`.
