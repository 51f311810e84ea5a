# A client that reached only the followers failed

Found by an independent test of operations.

**Symptom.** With the packets from one client to the leader dropped, every command exited with 3: "no controller is the
leader".

**Cause.** The client accepted only a controller that named itself as the leader, although followers forward requests.

**Fix.** After 1 s of search it also accepts a follower that has forwarded a read. That a follower names a leader is not
enough, since that leader may have failed.

**Test.** `client_that_cannot_reach_the_leader_uses_a_follower` in `crates/api/tests/http.rs`.
