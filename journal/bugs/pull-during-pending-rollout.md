# A pull during a pending rollout lost the base

Found by an independent test of 0.5.0.

**Symptom.** A rollout was interrupted, `pull` ran, and the rollout committed. The removal of its rule was then ignored.

**Cause.** `pull` gave the directory a new ID, and the rollout committed under the old one.

**Fix.** The record lists a rollout before it is sent. `pull` exits with 3 while the leader has it queued. One that has not
reached the leader stays in the record as an ambiguous submission. See [recorded-base.md](../recorded-base.md).

**Cost.** That directory cannot be pulled until the rollout has a verdict.

**Test.** `an_interrupted_rollout_becomes_the_base_when_it_commits` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
