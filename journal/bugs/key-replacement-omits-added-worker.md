# The procedure for a leaked key gave no key to an added worker

Found by an independent test of 0.5.0.

**Cause.** `cluster init` numbers workers from 1, whereas additions and evictions leave gaps.

**Fix.** The runbook adds `cluster set-host` for those workers.

**Test.** None in the suite. The procedure was run once on a cluster with `worker-1` and `worker-9`, and a rollout then deployed.
