# Evidence against an abandoned restore made every write wait for the leader's disk

Found by an independent check of the storage fixes. Once two controllers had confirmed a write before the third started, a stalled
disk of the leader failed every later write, although both followers were up.

**Cause.** A write waited for an fsync whenever such evidence existed, and it now stays after the third controller returns.

**Fix.** A write waits only for evidence that is not durable yet.

**Test.** `durable_evidence_of_a_write_needs_no_further_fsync`.
