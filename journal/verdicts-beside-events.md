# Verdicts beside a feed of events

## The problem

Beside a feed, every verdict has a new epoch. On one of 136 shares of the whole target, that cost a worker about 0.6 s, and the comparison without events converged
the edit a second time. `benchmark_bases` showed 900 to 1,000 ms for an edit that takes 300 ms without events. On a cluster with 80,000 prefixes, one verdict took 1.6 s instead of 0.15.

The limit is the convergence of the classes that 30 events change, a few ms, and a second comparison.

## What the time was

| cost | change |
|---|---|
| The edit was converged with and without events. | The second takes each table of the first that the events do not affect. A confirmation does the same with the routes of its first dry run. |
| Each version dropped the base without events. | A rollout leaves its routes in both states. |
| The base of a queued edit displaced the deployed base once the epoch had changed. | It stays a proposal, and the dry runs of a chain share an epoch. |
| The owners of all prefixes | They follow from the previous ones. The interned lists are shared, and only the changed prefixes and those within them are visited. |
| The prefix tree and the index of demands | New prefixes are inserted into a copy. The demands stay unless one overlaps a target. |
| The routers and measures of 1,000 assertions | Only their prefixes are bound again. |
| The loads of the base | The demands of the changed prefixes are subtracted and added. |
| The base policy was bound to the inventory for each verdict, to learn whether it fits. | A cached base shows that. |
| The leader built a whole model to validate each announcement. | It binds the attributes, which is all that can fail. |

We had guessed that the copies of the prefix and origin tables were a large part. They take 9 to 36 ms at the target. Removing them would replace a slice that most crates read, so they stay.

## What stands in the way

A new epoch still binds all attributes for two models, the base and the edit without events, and visits each class of the share once to inherit its summary. The comparison without
events remains, since the gate promises it. After a day of events most prefixes differ between the two states, so it then shares few tables and approaches the cost of the first.

## Results on a cluster

Three controllers and four workers shared 8 cores of an otherwise idle machine, with the BGP workload and a feed of 30 events a second. Each cell is the range of three runs, in seconds.
Single requests are medians, and bursts are the slowest request. The goal of 1.5 times the time without a feed is missed.

| | no feed | feed | feed, after 110,000 events |
|---|---|---|---|
| one verdict | 0.11 to 0.18 | 0.42 to 0.57 | 0.70 to 0.75 |
| 20 verdicts | 3.1 to 3.3 | 5.9 to 7.1 | 21 to 32 |
| one rollout | 0.41 to 0.44 | 0.70 to 0.83 | 1.1 to 1.3 |
| 20 rollouts | 6.2 to 6.6 | 8.3 to 10.4 | 16 and 20; one run reached the limit of 140 s first |
| longest wait of an event | | 1.1 to 1.2 | 3.0 to 12.1 |
| size of a verdict | 43 KiB | 52 KiB | 53 KiB |

After 110,000 events, two of the nine single rollouts took 15 and 24 s. We have not profiled that case. Injecting those events in batches of 5,000 took 27 to 30 s, and injecting 2.6 million
did not finish in 140 s, so a day of events is unmeasured.
