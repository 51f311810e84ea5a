# The cost of one epoch of a feed

## The problem

Beside 30 announcements and withdrawals a second, a verdict took up to four times as long, a burst after 110,000 events up to ten times, and a day of events
(2.6 million) did not load. [The first attempt](verdicts-beside-events.md) had not profiled that case.

The limit has two parts. The 30 events of an epoch fill one block, which converges in 12 ms at 6,000 routers. And the gate judges an edit with and without the events.
Each class that an event has changed is therefore converged and compared twice, so the limit rises from 1 to over 2 times the work of a verdict without events.

## What the time was

We had guessed that the two states share few tables, so that bases are evicted. No base was evicted. A profile of four workers in the 30 s after 110,000 events had 95 core-seconds:

| core-seconds | cause |
|--:|---|
| 48 | A base followed events by the protocol's own repair, which has no budget because it counts route changes. For many changed origins, restoring weights lazily costs many times a run from empty tables. Each cancelled repetition of a slice started again. |
| 8 | Two states of one network were compared by evaluating `originate` for every origination whose attributes differ. Against the inventory, that is all events in force, for each verdict. |
| 5 | Each epoch bound every attribute of every link for two models, and partitioned all destinations again. |

A profile of an idle cluster beside the feed showed a fourth cause. A worker warmed up seven bases a second by comparing each with itself, `survives` included: 37% of a core.

## The changes

A network now has a hash chain over the route events that it has applied. Two states with a common chain have the same ids for prefixes, origin sets and profiles, and
that test takes constant time. So "this destination has not changed" is a comparison of two integers, in either direction of time.

`benchmark_bases` gives the mean ms of one worker's share for a verdict at a new epoch, on one thread of a busy machine. The stages show each change by itself.

| stage | change | 6,000 routers | after 300,000 events | whole target |
|---|---|--:|--:|--:|
| specialize | Bindings parse only new profiles. Origin ranges stay if the set of values does. | 14 → 5 | 20 → 5 | 44 → 7 |
| converge the base | Repairs have a budget, and equal origin sets are skipped. | 61 → 29 | 120 → 50 | 21 → 11 |
| the same | Only the classes with the routers of a changed destination are partitioned again. | 29 → 28 | 50 → 38 | 11 → 8 |
| compare | Summaries and loads of unchanged classes are copied. The checks of equal links are not compared. | 62 → 44 | 78 → 52 | 75 → 49 |
| compare without events | Its model follows from the base without events. A sibling is tried only for equal origin sets. No ties are searched. | 39 → 18 | 78 → 29 | 49 → 18 |
| all | | 213 → 143 | 371 → 203 | 220 → 119 |

These changes act only on a cluster, and were measured together:

- A warm-up fills the caches of a base directly, and never replaces a base of a later epoch.
- Concurrent verdicts take the newest epoch when they are planned. Before, a burst had one for each 0.2 s of its arrival, in any order.
- A confirmation keeps the first dry run's comparison without events, which no event can change.
- The leader validates an injection with the same incremental bindings.
- A new inventory with the same destinations shares the old one's table of originations, and its snapshot shares the old nodes.
- A node rebuilt its network for every batch once the batches after the snapshot alone exceeded the limit for unused values. That was why a day of events did not load.

## Not built

| option | why not |
|---|---|
| Share the comparison of unchanged prefixes between the two states | After the changes above, following paths is a minor part of the second comparison; listing destinations for `survives` and counting the diff were larger. After a day of this feed no prefix is unchanged. |
| Confirm only the destinations that an event and the edit share | Loads, route counts and the scopes of a review are sums over all destinations, and findings with examples cannot be subtracted. |
| Acknowledge events only once workers have warmed up | It hides the cost from verdicts by adding it to every injection. |

## Results on a cluster

Three controllers and four workers ran the BGP workload on 8 cores of a quiet 32-core machine. Each cell is the range of three runs, in seconds: the median of single
requests, and the slowest of a burst. Each column has the same edits. The new build ran beside four other clusters and the old one beside one, which favors the old.

| | no feed, before | no feed | feed, before | feed | feed, after 2.6 million events |
|---|---|---|---|---|---|
| one verdict | 0.13 to 0.14 | 0.15 to 0.16 | 0.33 to 0.42 | 0.24 to 0.27 | 0.30 to 0.42 |
| 20 verdicts | 2.2 to 3.0 | 2.0 to 2.4 | 4.3 to 5.0 | 3.3 to 4.0 | 5.3 (one run) |
| one rollout | 0.42 to 0.48 | 0.37 to 0.48 | 0.56 to 0.61 | 0.56 to 0.70 | not reached |
| 20 rollouts | 4.8 to 5.1 | 5.6 to 6.4 | 6.0 to 7.0 | 8.0 to 10.7 | not reached |
| longest wait of an event | | | 1.1 to 1.2 | 1.1 to 1.2 | 0.4 beside verdicts |

A day of events loads and converges in 106 to 111 s, and the runs ended at 150 s. The goal of 1.5 times is missed: a verdict takes 1.5 to 1.8 times as long beside a new feed, and 2 to 2.7 times after a day.
The slowest of 20 rollouts is later than before, with and without a feed. Its median is not, so the burst now takes two batches. One of the 20 edits has no effect. Since such an edit makes no version, it waited until it
was first in the queue, and so ended the batch. The chain now continues without it. The table precedes that fix.

## What stands in the way

After a day, every class is converged and compared in both states, and the state with events has more classes. With no new epoch, a share then takes 131 ms, of which 30 are without events.
A new epoch adds 50 to 70 ms: one block from empty tables, and linear passes over the packet classes, the prefix tree and the selections of the assertions.
The running network takes a tenth of each worker's core for the feed.

A new backbone link changes weights on most paths, although few next hops. Its `network update` took 10 s on 4 cores with no events, and 19 small rollouts that arrived 2 s
later ended after 15 to 18 s. An inventory with other destinations still replays all events in force on each node.

Under 30 arrivals a second on 4 cores that the clients share, two runs answered 32,000 and 35,600 verdicts an hour, against 27,300 and 33,200 for 20 clients. The third answered 14,000, and clients
reported a silent controller. Admission follows the upload, so it cannot limit the cost of the clients' connections.
