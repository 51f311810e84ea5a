# Automatic replacement of workers

## The problem

In 0.6.0 every member had to acknowledge a version. With 41 workers, pausing one that hosted no router made a rollout time out
after 90 s. A dead host's routers stayed down until an operator evicted it, and the eviction raised the epoch, so every queued dry
run was repeated and every worker started from empty tables. With 1,000 machines, some machine is nearly always down.

The limit for a dead host is the replacement timeout (20 s) plus the convergence of one returning worker. Nothing else has to be
on that path: the successor can compile while the lease runs out.

## Where the map from shards to workers lives

| option | result |
|---|---|
| In the placement blob, without a new epoch | Rejected on paper. A version and an epoch would no longer name one configuration, acknowledgments of two generations would look equal, and a prepared version would have to be proposed again. |
| In the manifest | Rejected on paper. The first rollout has no manifest, but needs hosts, and should avoid dead machines. |
| A roster beside the manifest | Built. Routing did not change, apart from one input that drops the tables: its "workers" became shards. |

## How a lease is revoked

The first plan had one log entry: the leader stops renewing, waits, and proposes the move. That is unsafe. A proposal with an unknown
outcome can commit later, and a leader that has regained its quorum in the same term does not know of it. It would grant a lease just before the move
commits. A barrier entry at each leader's start would fix that, but not the leases that peers pass on.

So the revocation is an entry too: it names a successor. A move can only commit on a revision that has one, and nobody grants a lease
on such a revision. The same entry warms the successor, and gives a partition that heals unevenly its hysteresis: each remaining
silent host gets a new wait of 15 s. It costs no time, because it is written after 5 of the 20 s.

The model check has the production leader, two hosts, a standby and steps of 5 s: 9,089 states with one fault, and 340,365 with two
(103 s, so not the default). A lease that counts from the directive's arrival, as in 0.6.0, is caught. Letting time pass in every
state did not finish in 9 minutes; it now passes only before the first fault and during an isolation.

## Reads without controllers

A bounded lease makes every `--node` read unconfirmed during an outage of the controllers. In a cluster without standbys that would cost
users the exit status 0 and gain them nothing, since nothing moves. There the lease does not end. The price is one rule:
the first standby is added only while no host is unreachable.

Sponsor depths, confirmation depths and the stopped mark on the disk all answered one question: may a rollout have skipped this worker?
A lease answers it, and a peer passes on a part of its own for one hop, so no depth is needed against cycles. The relay of shutdowns
and the probe of the lock file stay, because without a standby only they let a rollout skip a stopped host.

## Which hosts are slow

The scheduler already compares the durations of verdict tasks. That is the wrong signal here: the host of a busy shard is slow at verdicts, so the
slowness would follow the shard through all standbys. Workers instead report CPU time divided by the wall time in which they had something to compute.
It sees throttling, stolen time and competing processes. It does not see a slower core, disk or link.

The first rule took the best of three samples of 2 s, against a quarter of the median. On 496 machines it named none of three that shared their core with five busy loops.
Their samples show why. A standby computed for about 3 s in a minute and a half, so it never had three samples. The host got 14% of the core during verdicts, but 41% during a burst of
rollouts, when it had several runnable threads, and the best sample counted. We had assumed that a machine's share does not depend on the number of our threads.
The rule is now the median of five samples of 0.5 s, against a third. An active probe would also measure an idle standby. It was rejected on paper: where 400 workers share a machine,
probes of 0.2 s every 2 s would keep 40 cores busy, and so sustain the overload that triggered them.

That analysis was half wrong. [The next run](many-workers.md#the-second-run) showed that those machines had half of their core, not a sixth, so neither rule should have named them. The 14% was a worker with little to do.
The new rule named a host that really ran a sixth of the time within 9 s. Whether the old one would have was not measured there; on one machine it took 27 s.

In the first run a restarting host also waited for 60 s after the move of a dead one, because the rate was one a minute for a cluster of any size. It is now one in 16 hosts a minute.

## Witnesses

Any set of workers is a safe witness set, as long as writes and the restart gate use the same one. All members were the set, so each
write that a client waited for sent 1,000 directives and caused 1,000 `fsync`s. The set is now 15 hosts on different machines.
Choosing by liveness was considered. Hosts need no such code: a dead one is replaced, and leaves the set with its shard.

## Measurements

One run each, on a 32-core machine whose load was between 100 and 250, so CPU time is more reliable than wall time.

| | 0.6.0 | now |
|---|--:|--:|
| leader, idle, 400 workers (cores) | 0.20 | 0.07 |
| leader, idle, 1,000 workers (cores; load about 30) | not measured | 0.18 |
| leader, 10 rollouts on 400 workers (CPU seconds) | 4.0 | 2.5 |
| the same on 1,000 workers | not measured | 6.9 |
| a paused host among 40 workers, until a rollout is deployed and the audit is complete | never | 21 s |
| the same with 6,000 routers and the BGP workload on 4 hosts | never | 30 s |
| a host that runs a tenth of the time, until it is named slow; replaced | never | 27 s; 43 s |

Half of the idle leader's remaining time is in the kernel, for one status and one directive each second for each worker.
A tree of heartbeats would remove that, and was not built. These clusters had the small network, so 32 workers hosted routers.

## Rolling restarts

With 6,000 routers on 4 hosts, restarting each worker as soon as the network had converged made one rollout take 39 s instead of 1.5.
The prepared table continues from the active one, so it needs a moment between two convergences, and never got one. With more hosts
it would be refused. Now a host that restarts during a late prepare counts as stopped until the rollout ends. Deferring every return was
rejected: a rollout that skips a host loses the comparison with the dry run's digest. A second run took at most 6.7 s, but it also had
faster routing and less load, so the gain of this rule by itself is not measured.

## Preparing during the dry run: not built

At the whole target on 136 machines, the rollout of one edit spent 0.5 s from the queue to the start of the prepare, 7.7 s in the
prepare's convergence, and 0.2 s from the commit to the deployment. Overlapping the first two gains at most 0.5 s. It would cost a version
number for each refused rollout, and hosts would lack the compiled policy that the dry run brings them.
