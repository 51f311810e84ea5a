# Repair from the difference between two models

## Problem

An edit that tested no prefix, such as one link's metric, recomputed all 17,000 classes from empty tables. Events restored
every weight of every block before they changed any.

## Design

The difference is a list of link directions, each with a guard: the condition under which the old and the new statement can
differ. Only the new model's weights are ever computed. A route whose path avoids the changed links has the same weight in both
models, and the others are withdrawn by their slots.

| option | outcome |
|---|---|
| Run the old steps beside the new ones to find the routes that change | Not built. It needs equal layouts, which a new tag or cost breaks. |
| Withdraw every route over a changed link, with no guard | Not built. A rule for one community would withdraw whole regions in every class. |
| Restore weights in place, with no copy of the old ones | Not built. The audit would have no old state to compare with. |
| Copy each changed table | Not built. A drain changes a few routers in nearly every table, which is 100 MB. A table is a patch until 1 router in 32 differs. |

A class that changes everywhere costs a whole block for one lane. So each lane is charged its share of the links that it touches.
Over 1/64 of all links it is abandoned and packed with others like it, and over 1/8 it starts from empty tables. Events have no
budget, because their route changes must be counted from the old routes.

## Figures

`cargo run --release --example benchmark_edits` with one thread, `carrier` and the 2,700-rule policy. Milliseconds for
`apply_model`, single runs on a saturated machine. From empty tables took 1,690 in the run of the first column.

| edit | classes run | first version | with the changes below |
|---|--:|--:|--:|
| a steering rule for a few prefixes | 7 | 44 | 25 |
| a session filter | 30 | 59 | 34 |
| a link's metric | 16,898 | 106 | 95 |
| a new origin filter | 16,892 | 121 | 99 |
| the cost of a region | 33,078 | 589 | 709 |
| a drain that changes 2.1 million routes | 37,231 | 1,271 | 1,824 |

The second run was on a busier machine, as its last two rows show. Its changes were not timed alone: splitting only the classes
that a changed list touches, comparing only originations whose functions differ, and running each origination function once for
a block.

Wrong guess: that the protocol would dominate. For most edits it takes almost nothing. The time goes to passes over all classes,
and to restoring the paths at the two ends of a changed link in every class, which is a cache miss for each hop.

## Counting

Several offers that a router accepted before its turn used to count as one change. Counting each raised the changes for an
affected route from at most 2.4 to between 2.7 and 2.9. A full withdrawal still takes exactly one.

The first version added to 32 counters for each link. With AVX2 that took `simulate rasmark.mr` on `carrier` to 0.34 to 0.41 s,
or 0.22 B. Storing the lane masks and summing them in batches gives 0.28 to 0.31 s, or 0.20 B. The engine that counted once a
turn took 0.26 to 0.30 s in the same run.
