# Chains of random edits

The incremental tests missed three bugs of 0.5.0. They edited one template or single tokens, never removed a symbol, and gave all
shards one model.

`VersionChain` in `crates/testing` edits any action, condition, literal or component of a random policy. It also adds rules without
effect, renames and respells symbols, widens domains, edits the inventory and applies events. Two tests follow such chains:

| test | compares each version with |
|---|---|
| `crates/engine/tests/oracle/history.rs` | a cold compilation, a fresh model's layout and routes, and the oracle, also on shards that restart |
| `crates/analysis/tests/analysis/history.rs` | the report of a new executor, with assertions, traffic and sweeps |

The first test runs 120 seeds. With one fix reverted, it fails at this seed:

| bug | seed |
|---|--:|
| [A removed symbol](bugs/removed-symbol-crashes-workers.md) | 0 |
| [A prefix list in `originate`](bugs/origination-prefix-list-hides-edit.md) | 5 |
| [A layout that depends on history](bugs/restarted-worker-never-converges.md) | 7 |

A wrong guess: that random actions would often leave a tag to the originations alone. The first generator did not find the second
bug in 40 seconds, so half of the unranked tag sets now start with `extend keep` and a conditional `originate`. The same revert showed
that the directed test of that bug passed without the fix, because its old rule opened the guard by itself. It now starts from `false`.

One longer run found nothing: 3,000 further chains (60,000 versions) in the first test, and 1,150 (13,800 verdicts) in the second.
`METAROUTE_FIRST_SEED` and `METAROUTE_SEED_COUNT` select the seeds. The chains have no imports and no canaries.
