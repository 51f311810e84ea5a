# Events as a snapshot and batches

## The problem

Every 16 batches, the leader wrote all events in force as one blob, and every node built its network again from the inventory. Beside a feed that is every 3 s. A day
of 30 events a second leaves over a million events in force. A verdict listed all of them: 1.9 MB with 19,000 in force.

The limit is the size of the new events, about 2 KB a second.

## Options

| option | why not |
|---|---|
| One hash tree, patched by every batch | A worker that lacks the previous tree fetches the whole blob. Its name would change faster than it downloads, so that worker would never catch up. |
| Merge batches without folding, and fold rarely as a whole | The rare fold sends everything to every worker at once, and a worker that lags that long drops its routes. |
| Fold one range of destinations at a time | It needs a sweep position, and a rule for the ids of added prefixes between two ranges. |
| **A tree that is patched rarely, and batches since** | Chosen. |

A leaf has the events of 32 destinations in the order of their ids. So a snapshot gives added prefixes the same ids, and an unchanged range keeps its leaf. Batches and
snapshots are both trees of `Vec<Event>`, so the stored formats did not change.

We planned to find the changed leaves of a new snapshot on each worker and apply those. That is unnecessary: a state is named by a hash chain over its batches, and a
snapshot keeps the name of its state. The leader uses a snapshot 5 s after that state, when every worker has it or a later one. So a running worker never reads one.

The ids of attribute values now depend on a node's history. We feared for the layout of a route, which all shards must share. It sorts members by their text, and does not
depend on ids. The unused values stay in memory, so a node builds its network again once it has applied twice the events that are in force.
