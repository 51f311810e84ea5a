# The memory limit of a group omitted the tables of sets

Noted in [the design of repairs](../shard-repair.md), and listed by an independent test of 0.5.0.

**Symptom.** With a BGP policy, the open blocks of a worker took more than the limit of their group.

**Cause.** `compute_group_size` counted only weights. If links change sets, as they do AS paths, each block also has a table of them.

**Measurement.** 3,400 sampled blocks of a fault test with 20,000 routers and 24 workers had about 2.6 MB of weights. Their tables had
0.67 MB in the median and at most 1.13 MB. Most of that is one map for each of the ASes, so it does not shrink with the shard.

**Fix.** A block also counts 48 bytes for each member and 8 for each route, which is about 1.3 MB there. It must be an estimate,
because all shards must form the same groups. The first guess, a set of 32 bytes for each route, was three times too high.
Imported paths, and the old weights in a repair, are proportional to the nodes for every policy, and are still not counted.

**Cost.** Smaller groups mean more turns. That was [timed on one machine](../target-size-on-one-machine.md), but not on separate ones,
where a message costs more.

**Test.** `size_of_a_group_counts_the_tables_of_sets` in `crates/engine/tests/oracle/shards.rs`.
