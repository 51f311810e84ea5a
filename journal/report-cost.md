# The cost of reports, traffic and latency

Figures are from the `benchmark_reports` example of the analysis crate on an AMD EPYC: `carrier` with the 2,700-rule
policy and 20 of its edits, one thread, summed over 8 slices, three runs.

## The problem

Once the engine repaired tables instead of converging them, a profile of one-rule verdicts showed the search for causes
as the largest cost on a worker: 128 samples for each kind and slice, each evaluated against every rule. Whole tables
were also read one selection at a time, and each bound scanned all routers.

## What was built

These changes were made together, so there is no figure for each alone.

- The reference evaluator asks an index which rules of a long list can apply to a link. An interpreter for the core IR
  was the alternative, but the IR has no source positions, and a cause is a source position.
- A whole table is decoded by one lookup for each slot, and sorted starting from the order of the previous table.
- Bounds on one column and one set of routers share one maximum.

| comparison | core-ms |
|---|---|
| 18 of the 20 edits, with the workload's 100 assertions | 46 to 88 |
| the other two, which change 31,000 and 67,000 next hops | 161 to 191 |
| no change | 48 to 59 |
| the 18 edits with 0, 100 and 1,000 bounds on `delay_us` from a region | 49 to 89, 51 to 76, 44 to 83 |
| the 18 edits with 1,000,000 demands | 105 to 162 |
| every table, with no base | 1,375 to 1,465 |

A wrong guess: that changed paths would dominate. A comparison with no change cost as much as a typical edit, because
every prefix was listed, matched and grouped first. Classes that share their tables with the base and violate nothing
are now dropped before that. In alternating runs this alone took the 18 edits from 49 to 105 core-ms to 31 to 68, and no
change from 44 to 53 to 29 to 32. With 1,000,000 demands they take 81 to 153. A policy that reranks every route takes
3.7 to 4.1 core-seconds before and after.

The pass over every table takes 14 ns for each (class, router) pair, against a goal of 5. The three folds take more than
half of it. Folding all columns in one pass, or many tables in lanes, has not been tried.

## Traffic

Rates are integers in bits per second, so loads are equal for any number of slices and can be corrected by subtraction.
The division among parallel links comes last: an edit can change which links rank equal while it changes no table. Only
bundles whose links differ in an attribute of the policy need the evaluator.

Demands follow the other fields of a stored network, and are omitted if there are none. A new format version would have
changed the hash of every stored inventory.

Loads equal those of an independent shortest-path computation on four REPETITA and three SNDlib instances, on all 2,607
loaded link directions.
