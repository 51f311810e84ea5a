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
