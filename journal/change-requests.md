# Change requests and approval

## The problem

A colleague could read a verdict, but had to retype its diff to deploy it. One `deploy` token removed 18 million routes with an override,
no message and no second person. Undoing an outage was refused twice, for the findings that undoing it implies.

Two constraints shaped the design. A verdict should take 0.3 s with a policy of 76 MB in 10,000 files, so keeping its edit must add no step
to it. And at 300 changes an hour, with several dry runs each, whatever is kept needs a bound.

## What is kept

| option | why not |
|---|---|
| The submitted files and their base, as the client sent them | The base of a pulled directory depends on rollouts whose outcome is still open, so the same request could mean another edit later. The reviewer also never sees that edit: the verdict shows the merge. |
| The merged policy, whole or in the shared chunk store of the versions | 76 MB, or a disk lookup for each new node. The chunks are shared, so they could never be dropped. |
| **The merge, as a difference from the version that it was judged against** | Chosen. It is the diff that the reviewer reads, and its base is always a plain version. |

The difference is computed while the workers run, and travels in the log entry that stores the verdict. So the limit is no further round
trip and no further disk write, and that is met. On 20 edits of the largest workload (its policy, routers and links with 199 prefixes, one
worker, an optimized test build, a machine at a load of 200):

| | median | largest |
|---|--:|--:|
| stored edit, as a patch of the tree | 348 B | 7.7 kB (an RPKI refresh) |
| the verdict's wait for it | 0.01 ms | 4 ms |

Wrong guess: that work beside the dry run is free. The first form was a `BlobPatch`, which builds and frees a tree with 10,000 children.
`perf` gave it 9 ms, 5.5% of the leader's CPU time for a verdict, and the leader is what limits a burst. A policy is now kept as a `PolicyEdit`,
which walks the two sorted lists of files once. An inventory already is a tree, and stays a patch. The same 20 edits then took
263 B at the median and 6.8 kB at most, and the longest wait was 0.07 ms. The CPU time was not profiled again. In 9 alternating pairs, storing a
verdict took a median of 20 ms with an edit and 24 ms without one, which is noise at that load.

## Where the list lives

The archive has no deletion and only range scans. A list of open requests there would scan every dry run of the last days for each
poll. So the summaries are in the replicated state, and applying an entry enforces the limits, the same on every controller. The price is
an entry that changes the state without a new revision: with a revision, concurrent verdicts would wait for each other, and would
invalidate the leader's outstanding command. Dropped content is overwritten with empty records.

Listing every dry run would bury the reviews. Requiring a flag to make a request would leave `rollout --verdict` nothing to deploy after a
plain `verify`. So all are kept, and a later edit with the same subject supersedes an earlier one in the list.

## What an approval covers

Binding it to the overrides is not enough: `--allow-loss` for 4 routes accepts any loss after a merge.

| option | result |
|---|---|
| A digest of the accepted pairs | Exact, but it also refuses a subset, and any event changes it. |
| The count alone | Accepts the same number of other routes. |
| The pairs themselves | Millions, in every stored verdict. |
| The count, and the extent that a refusal already computes for its suggested override | Built first. Exact up to 8 routers and 8 prefixes. An independent test renumbered one of 20 lost prefixes after the approval, and the rollout lost a prefix that nobody had seen. It also ignored how far a link was overloaded. |
| The exact prefixes times the exact routers | Accepts a reviewed prefix at a router that was reviewed only for another. |
| A digest of the routers of each prefix | Exact, but one crashed or removed router refuses every prefix. |
| **The pairs, as the prefixes of each set of routers, which is ranges of indexes with their measured value** | Chosen. The routers that lose a prefix are mostly all but its origins, so a few ranges. It is stored with the request, not in the verdict. |

A leak of a full table can have as many sets as classes. So beyond 250,000 entries only a digest is kept, and the finding must be identical: the
test gets stricter with size, where the first design got weaker. The digest is a sum over the pairs, so slices add theirs in any order.

The emergency rollback uses the same test. Its covered findings are those of the exact undoing, from a dry run between the two old versions on
their own inventories. The alternative was to compare the result with the old version and to require that no pair is worse than in both.
With the extents of the first design, that refuses whenever a later, approved filter lies near the outage, which is the wrong error under pressure.

## What an emergency may undo

One token could redeploy an outage that had been rolled back, or return to any old version. The findings cannot tell these from a rescue, because undoing a leak also
loses routes. The content cannot either: the end of a drain restores an earlier version just as a manual revert does. The history can tell a
rollback, and an age. So an emergency restores nothing that a rollback undid, and undoes the newest version or those of the last hour. "Only the newest" was
too strict: at 300 changes an hour, an outage that is noticed after 10 minutes is 50 versions old. The price is that a wrong rollback needs two people to undo.

## Ways around the rule

An admin could store `allow loss`, clear the assertions, lift the rule, or create a second token. Each became a request of its own. Revoking
stays free, because it may be urgent. That rules out "the rule lapses while fewer than two tokens exist": an admin would revoke the
others. Instead, a request for a token needs only an admin after 24 hours in the list.

## Attached assertions

They are lines of the stored assertions with a comment. So the audit, sweeps, the hash that outdates a verdict, and the repetition of
dry runs needed no change. A list of their own in the state would have touched each of those.

"Undone" reuses the hashes of items that each version stores for blame. "Nothing that it added remains" ends the assertion of a drain when a
cost of 1,000 becomes 2,000. "And all that it removed is back" never ends that of the first entry of a list, because the empty list is an item. The rule has both parts.

## An edit that is already deployed

The first attempt refused it everywhere. That hid a conflict of effects whose texts merge to the deployed ones, and broke scripts in which two
authors make the same edit. The second made an empty version with a warning. Now the rollout takes the merge check and the dry run as any other, and ends at the head
of the queue as `deployed`, with the newest version. A new state would have broken the same scripts again. It waits for the head because a queued
rollout before it can give it an effect. The submitted files are archived without a version: otherwise the directory keeps its old base, and removing the edit from it later is no edit.

## The web page

It uploaded the whole policy for each check, and fetched it for each version: 76 MB every 12 s for each tab. The client of the command line
sends chunk hashes, but a browser would have to repeat the chunking of the server. The page has its base, so it sends byte ranges of that.
A common start and end of each file was not enough for downloads: an RPKI refresh changes rows all over 18 MB.

Each tab also polled four endpoints, fetched the regions after any change, and had the workers simulate the network for its own loads. Now one response
has all of the state, and is built, encoded and compressed at most twice a second for all tabs. Caching each endpoint by itself was rejected: a tab could
get regions older than its status, and keep them. A load request shares any computation that has its state or started after it arrived.

A script polled as 70 tabs do, through a follower, for 20 s: 20,000 routers, 59,000 links, 549 prefixes and two workers. One run each, at a load average over 100.
The old binary was a release build, and the new one a test build with debug assertions. The two changes were not measured apart.

| cores | no tabs | before | after |
|---|--:|--:|--:|
| the leader, no event | 0.02 | 0.59 | 0.07 |
| the leader, a link event every 2 s | 0.03 | 1.39 | 0.21 |
| the workers, with those events | 0.47 | 1.09 | 0.63 |

Before, the tabs managed only 33 to 47 of their 70 polls a second; now 61 to 66. Most of what remains is the loads, which each tab still downloads
whole. So does the policy, once at sign-in.
