# Classes that need no run of their own

## Problem

A rule of one session that lists prefixes splits their classes. With 15,000 such rules of random prefixes, half of 129,504 classes had the table of
another. Counts in a sample of the blocks of three workloads:

| | classes | same originations as an earlier one | and the same table | reach under an eighth of the routers |
|---|--:|--:|--:|--:|
| a carrier's policy, 20,000 routers | 3,840 | 1,356 | 720 | 579 |
| a BGP policy on `transit` | 5,120 | 521 | 307 | 1,161 |
| a BGP policy on one AS | 5,024 | 612 | 432 | 549 |

## Exceptions

An index gives the links that read each prefix list, if at most 64 do. A class whose originations have the weights of a *parent's*, and that differs
only in such lists, repairs the parent's table at those links. The repair and its audit are those of an edit. If it exceeds a budget, the class runs from empty tables.

| which classes; budget in link directions | carrier's policy: attempts, successes of 1,920 classes; cost in blocks | BGP policy with four times the session rules, of 3,072 |
|---|---|---|
| all; an eighth | 640, 159; 7 | |
| all, unless a central router has selected a differing link; an eighth | 640, 159; 4 | 640, 540; 3 |
| none that differs on a link out of an origin; an eighth | 224, 87; 2 | |
| both conditions; an eighth | 224, 87; 0.8 | 608, 574; 1.1 |
| both conditions; a 32nd | 224, 87; 0.2 | 608, 554; 1.2 |

The kept version has the condition on origins and the smaller budget. By the last row it saves about 4% of the first workload's classes and 18% of the second's.

Wrong guess: that equal tables mean a small repair. The carrier's rules tag or prepend a customer's own prefixes on its own session. That changes nearly every
weight and no next hop, and checking this costs as much as a run.

The running network does not use exceptions. It would need a second round of groups after the parents have converged.

## Classes that reach few routers

A peer's or provider's route of a customer, or a route that the first provider filters, reaches only a small cone. Nearly every block had some such lanes, and paid
for them at every router. The first phase of the schedule finds them, since their routes do not leave the levels. It makes about 300 offers, and clears only the rows that it has written.

It found 255 of 1,696 classes, the share that the count above predicts. They now share blocks, which saved 5% on the carrier's policy and 11% on the BGP policy on `transit`. Networks with few
routers in levels skip it, where it cost 1 to 2%.
