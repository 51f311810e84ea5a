# Changes that exempt themselves, and repairs that look like hijacks

A review that edited one cell at a time found harmful changes that passed, and repairs that did not. The model of the
property test had the same rules as the code, so it could not find them.

## Relations

Each version was judged under its own `relation` and `class` cells, so swapping the ends of a provider link hid its leak.

| option | result |
|---|---|
| Refuse every edit of those cells. | It refuses a correction that changes no path. |
| Converge the new policy on the old cells. | The policy reads the cells, so the leaked paths do not appear. |
| Measure the new paths under the old cells too. | Chosen. An unchanged path has the value that it had, so it is never a finding. |

A peer that really becomes a customer is the same input as the mistake, and needs `--allow leak`. The extra pass runs only
if a cell differs. A shift of a zone reads each version's own cells, so a zone behind an edited link is visited.

## Repairs behind an aggregate

Packets that ended at an aggregate and now reach the longer prefix are a repair or a hijack, and the packets cannot tell which.

| condition for a repair | what it passes wrongly |
|---|---|
| The base's inventory names the new endpoint as the owner. | The removal of any filter that stopped a listed hijacker. |
| The owner is also a customer of the aggregate's origin. | The removal of a prefix filter on that router's own customer. |
| No neighbor accepted any prefix of the owner, either. | Built and removed. A customer with one prefix is cut off by any filter, and a change could relabel a peer as a customer. |

So all of these need an override. Only the route of a prefix that an event added may be lost, where its packets then reach their owner.

## The default route

Another owner of packets that only a default route covered is no diversion: a new customer and a second upstream both are
that. Refusing only a second 0.0.0.0/0 would miss two /1s, and any limit on the length would be arbitrary. It is the first
warning instead, and warnings now precede the source diff.

## Rollbacks

"The base is not older than the target" did not make a rollback an undo. Deleting a disabled rule, enabling it, and undoing
the deletion deploys any rule. An old policy on a new inventory can do the same. The controller now compares the merged
result with the target version. Searching the whole history would add nothing, since any version can be the target.

## `50.000`

A locale that groups with a point has a decimal comma, so its spreadsheets write another delimiter. Other cells of the file
are no evidence: a user whose `0,5` was refused corrects that cell and leaves `50.000`.

## `rollout` lines

Only the end of a phase converges, so a policy that a later line replaced was never judged. Splitting the phase would renumber
the phases of the report, so such a line is refused. A crash in the same plan also hid a rollout's loss, so the policy of
each such phase is compared with no events too.
