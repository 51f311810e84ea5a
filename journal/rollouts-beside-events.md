# Rollouts beside a feed of events

## The problem

Each event started a new epoch, and every queued dry run and the prepared tables belonged to one epoch. Beside 30 announcements and withdrawals a
second, 20 concurrent rollouts took 29 s instead of 8.5 (6,000 routers, 80,000 prefixes, 4 workers on 4 cores). Each was verified again, alone, while
events were held, and one injection waited 5.9 s.

The gate must still hold at the commit: an edit that passed at 10:00:00 may lose routes after a withdrawal at 10:00:03.

## Options

| option | why not |
|---|---|
| Order the later events after the rollout, and judge nothing. | A rollout can wait a minute for a partition. A link that fails meanwhile would never be judged. |
| Judge again only the prefixes that the events name. | Overloads and route counts are sums over all prefixes. An event and an edit that share no prefix can share a link, so this needs the loads of three states, and a second rule for failures. |
| Hold events for the whole rollout. | A wide rollout takes many seconds. |
| **One more whole dry run before the commit, from cached routes** | Chosen. |

We first assumed that a whole dry run was too slow to hold events for. On one of 136 shares of the whole target, a wide edit takes 330 ms to converge and
30 ms to compare. The routes of the first dry run are still cached, so the second converges only the classes that the events changed. It is exact for every
finding and every kind of event, and needs no new analysis.

A batch is confirmed as one change, because its intermediate versions never run. One request's override must not cover another's edit, so the batch is cut
where the overrides differ. Limits such as `max-increase` can fail for a sum of edits that each pass, so a failed segment is split into single edits.

## The prepare keeps its epoch

The prepared table stays at the events of the dry run, so the two digests are still compared, and it takes the later events when it is activated.

The first version of this starved the prepare in the simulator: a worker converges its active table first, and the leader published the next events as soon as the
last had converged. In 3 s the prepared table took no step. The leader now pauses after each convergence for four times its duration, up to 1 s. That also leaves
the cores to verdicts.

A second livelock showed only in a real cluster. Events were held only while every host acknowledged the proposal. A worker withdraws its acknowledgments for a moment
when it gets a new epoch, so each publication let the next events into the log, which restarted the confirmation: all 20 rollouts timed out. The hold now lasts while the hosts keep
their prepared routes.

## Preparing beside the dry run

Reserving a number before the verdict would leave a gap in the history for each refusal. So a proposal has the next number without reserving it, and an acknowledgment
names the hash of the configuration. That also made it unnecessary for every leader to derive the same placement, so a dry run no longer restarts when a worker stops.

It costs a wasted prepare when the first edit of a burst is alone for a moment, and for each edit that the gate refuses.
