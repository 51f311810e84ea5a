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
