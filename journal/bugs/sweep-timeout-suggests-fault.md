# The timeout of a long sweep read like a fault

Found by an independent test of 0.5.0.

**Symptom.** On a healthy cluster, `sweep --failures link` ended at its timeout, with an error that suggests a fault.

**Cause.** The sweep is long: with the BGP policy on `carrier`, its 17,406 failures took 132 s on 8 workers and 32 cores. Without
`--timeout` it has no deadline, and that run gave its report. With one, the message was "the workers gave no result within ...; see `status`".

**Fix.** The message says that the job was cancelled, and to use a longer timeout if `status` shows no fault.

**Test.** `sweep_and_diff_end_at_their_timeout` in `crates/metaroute/tests/cluster/snapshots.rs`.
