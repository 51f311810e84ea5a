# Judging only the failures whose effect differs

## The problem

`verify --sweep` for links, routers and regions did not finish on the BGP workload. The goal was ten times the plain verdict.
A profile of one slice showed that 70% of the time was not simulation: `max-increase` traced each changed path four times.

Figures are single runs of the example `benchmark_slice` on one thread of an overloaded AMD EPYC VM.

## The design

The engine records what each failure does to a block of classes. A class in which a failure has the same effect on both versions is
not judged again. The others fold their sums over a forest, with the code that verdicts use.

| slice 20 of 128 | before | after |
|---|--:|--:|
| an edit that can affect every prefix, such as a drain | 48 s | 6.2 s |
| output | 731 KB | 10.5 KB |

Narrow edits take 0.01 to 0.8 s. The goal is missed for the first row: 6.2 s is two whole sweeps in the engine, about 780
core-seconds over all slices. Under a policy that is not isotonic, an edit on a link that no route uses can matter after any failure.

| option, none built | why not |
|---|---|
| Sweep only the failures on the paths of demands, or those that change many routes. | It can pass a change that loses a backup. |
| Cache the effects on the base. | Estimated from the profile to gain at most 1.3 times. |

## `survives`

The engine now keeps only the failures that are on a sender's path, or that change one. With 400
assertions on 10,000 routers, an affected slice fell from 690–1,150 ms to 300–670 ms, and an unaffected one from 58 ms to 4 ms.
An affected class is still swept again, for the same reason.

With `multipath`, the screen follows every branch of a sender, and keeps a failure that changes a tie on one.

## Why a sweep is not incremental

Milliseconds for slice 20 of 128 of the BGP workload, about 160 classes, with links, routers and regions:

| edit | verdict | with `--sweep` | with 400 `survives link` |
|---|--:|--:|--:|
| a prefix list; one session's preference for one AS | 2; 4 | 17; 16 | 2; 4 |
| a rule for some prefixes; for one origin AS | 5; 13 | 572; 587 | 5; 16 |
| the drain of a session; of a router | 11; 11 | 5,700; 9,300 | 144; 171 |

One version of one class under all those failures costs 38 ms, and a class of a plain verdict 0.07 ms. Without isotonicity, a failure anywhere can
improve a route at the edited link. So an exact method without stored results converges at least one version under each failure, which is 500 times the
verdict. The middle row is each slice repeating the sweep of all affected classes, to learn which loads it must send.

Where a sweep of links spends its 7.5 s, for 629 classes whose first origin is in one region:

| links | number | seconds |
|---|--:|--:|
| in that region | 437 | 1.3 |
| between regions | 342 | 1.5 |
| of edge routers elsewhere | 13,117 | 2.3 |
| others | 3,510 | 2.4 |

| option | result |
|---|---|
| Share a round among the links that one router selects in different lanes (commit "Pack the links of one router into a round, and resample large first failures") | 7.3 s before and 7.2 s after, within the noise. Removed. |
| Copy the base's effect where it is far from the edit | Not built. At most 1.4 times: the base's sweep and the judging remain. |
| Store which failures change each router, and run only those | Not built. About 5 times, because the failures near an origin reach every edit. |
| Store each class's changed selections, and repair them as tables | Not built. The only one that could reach the goal. About 140 KB a class, and a whole sweep after each event in force. |

On a local cluster of 4 workers with one thread each, in one run on a loaded machine, four edits of a session's traffic engineering took 0.2 to 0.9 s.
With `--sweep`, three took 1.6 to 2.5 s, and one had no result after 25 s.
