# Writes waited without limit for a stalled disk

Found by an independent test of 0.5.0.

**Symptom.** With one follower down and a stalled disk on the leader, writes and `cluster backup` with `--timeout 3` still
ran after 25 s.

**Cause.** The client waited past its deadline for as long as the leader answered probes, and the handlers of writes had no
deadline.

**Fix.** `Session::send_request`, which every request passes, gives up 7 s after the deadline of the command. The grace
period lets a refusal arrive. For other clients, the leader ends a write that has a `timeout` with HTTP 504 after the same
period.

**Cost.** A refusal that takes more than 7 s to commit gives exit status 3 instead of 1.

**Test.** `client_ends_a_request_that_a_responsive_leader_never_answers` in `crates/api/tests/http.rs`.
