# A policy from a pipe was refused if the events had an `isolate`

Found by an independent check of parallel links and sweeps. `diff <(cat p.mr) --events FILE` said that the file has no
`policy` declaration.

**Cause.** The new check of `isolate` read the path a second time.

**Fix.** It uses the sources that the command has loaded.

**Test.** `policy_from_a_pipe_is_read_once` in `crates/metaroute/tests/failures.rs`.
