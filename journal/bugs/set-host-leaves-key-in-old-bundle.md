# `set-host` left a node's key in the bundle of its old host

Found by an independent test of operations.

**Symptom.** After a move, the old host's bundle still had the key of the moved node.

**Cause.** `write_bundle` only added files, and a host with no node left was not written at all.

**Fix.** It removes the keys of other nodes, and `set-host` also writes the bundle of a host that has lost its last node. A
key that was already installed stays valid.

**Test.** `set_host_removes_the_key_from_the_bundle_of_the_old_host` in `crates/metaroute/tests/cluster/membership.rs`.
