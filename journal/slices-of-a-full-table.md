# Slices when a few neighbors announce everything

## The problem

The generators give each prefix one to three origins among thousands. A real table comes from a few providers, and half of its prefixes have a
covering one. We expected the nesting to be the trouble, since a test with scattered aggregates had taken 3.7 s for a slice. So
`benchmarks/internet_workload.py` has both, at the target size: 110,676 classes, from 12,000 external routers of which 4 announce every prefix.

Slice 70 of 136 was empty. Slices never divided the prefixes that have the same origin routers, so those that come only from providers were
in six slices. With one provider, one worker would have run every verdict alone.

## The choice

| unit that is never divided | result |
|---|---|
| The same origin routers | No class is computed twice, but see above. |
| Address ranges | Rejected by counting: an origin AS has 13 prefixes all over the address space, so its class would run in several slices. |
| **Up to 16 distinct lists of originations with the same routers** | Chosen. A class spans slices only if the policy ignores the columns in which they differ. |

A diff's samples and the order of its rows must not depend on the slices. So changes are counted once for a class, and sampled for each list of originations.

A share now takes 5 to 40 ms to converge a small edit of that workload, and 0.4 to 0.5 s for a new preference of all peers.

## What nesting costs

A slice also converges the covering prefixes of other slices. In the table of 13 May 2014 (pyasn's `ipasn` file, from Route Views), 52% of 512,621
prefixes have a covering one, and 14% have one of another AS. With 344 of its 46,823 origin ASes in a slice, a slice needs these further ones:

| order of the ASes | mean | most |
|---|--:|--:|
| unrelated to the addresses, as now | 91 | 137 |
| each after an AS that covers it | 18 | 79 |

So the second order could save a sixth of a run from empty tables, but it would lose the nearby origins within a block. It was not built.

A first profile of the wide edit gave the covering prefixes 2% of the time. That was wrong: it had lost the deep stacks. They took a third of the comparison,
because the generator chose a foreign covering AS for each prefix, four times as many pairs of ASes as in the real table. With one for each six prefixes they take a fifth.

## Dense changes

That edit changes the next hop of 10 million routes in one share, and comparing them took longer than converging them. The comparison listed the changed routers of
each covering table, also those that have a longer match, and decoded selections that it did not need. Without that, a share takes 0.99 CPU seconds instead of 1.14
(eight repetitions, both builds at the same time). The rest is about six scalar passes over the routers for each packet class. Running them in lanes, as the first check of a base does, was not built.

A repair stops when it no longer pays, by an estimate of the cost of a block from empty tables. CPU milliseconds for one share, the median of three on a busy machine:

| a block costs as much as one extension for this many link directions | 2 | **4** | 8 | almost no repair |
|---|--:|--:|--:|--:|
| the regional policy, a region's drain | 2,156 | 1,748 | 2,061 | 1,520 |
| the carrier's policy, a group's preference | 731 | 673 | 644 | 584 |
| the same, a region's metric | 567 | 514 | 647 | 611 |
| a BGP policy, a session's drain | 227 | 237 | 253 | 389 |
