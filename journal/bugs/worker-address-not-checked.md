# A worker's address was stored unchecked

Found by an independent test of 0.5.0. An address with no port was accepted. After a restart the workers could not
connect, and rollouts were refused.

**Cause.** The worker's own connection to the leader counted as proof of its address.

**Fix.** Both addresses must be `HOST:PORT`, and the leader completes a TLS handshake with that worker at a new
`address`.

**Cost.** Controllers must be able to connect to the node port of a worker that is added or moved.

**Test.** `a_worker_is_added_only_at_an_address_at_which_it_answers` in
`crates/metaroute/tests/cluster/admin_requests.rs`.
