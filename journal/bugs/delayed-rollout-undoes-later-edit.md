# A delayed rollout undid a later one

Found by an independent test of 0.5.0.

**Symptom.** Of two rollouts from one directory, the earlier reached the leader last and removed the confirmed rule of the
later.

**Cause.** The base was the last submission of the directory to commit, even if its files were read later.

**Fix.** A request lists the submissions that preceded it. Only those can be its base, and its commit supersedes those that
have not committed. See [recorded-base.md](../recorded-base.md).

**Test.** `a_delayed_rollout_cannot_follow_a_later_one` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
