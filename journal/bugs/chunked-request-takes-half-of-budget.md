# A small chunked request took half of the budget

Found by an independent test of 0.5.0. Six of eight dry runs of 200 bytes got 429.

**Cause.** A body of unknown length was charged as the largest.

**Fix.** It is charged as it arrives. An exceeded limit replaces the response, so a follower reports it as the leader
does.

**Test.** `chunked_body_is_charged_for_the_bytes_that_have_arrived` in `crates/api/tests/http.rs`.
