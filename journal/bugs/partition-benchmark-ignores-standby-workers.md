# The partition benchmark accepted audits without the standby workers

Found by an independent check of the change that [adapted it to standby workers](../target-size-on-one-machine.md#starts-of-1000-workers).

**Symptom.** `benchmarks/partition.py` let an audit during the partition omit or include any worker without routers, even one on the
other side. On `carrier`, those are 960 of 1,000 workers.

**Cause.** The script derived the components from the links between routers, which standby workers lack, so it left them out.

**Fix.** It adds the binary tree that `Placement::connect_components` builds, audits every resulting component, and requires exact sets of workers.

**Test.** The benchmark itself. An independent review compared the tree with that function, and ran it with 1,000 workers on `carrier`. All 485
components had the expected workers and digests after 7.4 s, and the repair took 1.3 s.
