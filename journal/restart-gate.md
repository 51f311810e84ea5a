# A controller that may have lost data

## Problem

Raft assumes that a node never forgets a vote or an entry. A controller may return with an empty disk or a backup, and
cannot tell a backup from a current disk. With a lagging follower it would form a quorum that lacks a confirmed entry.

## Options

Only the third and fourth were built.

1. Vote only after catching up from a leader. After a power cut on all three there is no leader, so it never starts.
2. Wait for both other controllers. Safe, but with one machine down any restart of another stops the cluster.
3. Accept one controller and a majority of workers, which report the newest position that a leader told them.
4. The same, and make the workers' knowledge a condition of confirming a write.

## What was wrong with the third

It passed its tests and the fault suite. A review by reading then found four faults; none was reproduced on processes.

- The reply to a client did not wait for the workers. With two controllers cut off from everything else, a token could
  be revoked on those two alone, and then lost with one old disk. Now a write is confirmed once all three controllers
  have it, or half of the workers have stored its position. Workers do that extra write only while a controller lags.
- A forgotten vote could elect a second leader in one term. The controller now skips a random million terms when a peer
  is missing and no leader is visible.
- Workers with empty disks counted toward the majority, whose size came from a possibly stale `cluster.toml`. Each worker
  now reports the size of its stored placement.
- The bound could be an uncommitted entry of a controller that then died, which stalled the other two. It is now
  computed again without a silent peer.

## Cost

With one controller and most workers down, a write fails with exit status 3.

## Changes of the workers

The majority was of the newest placement that a reporting worker had. With workers 1 and 2 of three and one controller down,
`add-worker` made workers 3 and 4 half of the cluster, and they confirmed a version. Workers 1 and 2 still were a majority of
the three that they knew. With one old disk they passed the gate, the version was lost, and its number was used again.

The restarted nodes cannot tell this from a power cut after which one controller and one worker stay down. So either they must
not serve, or the other side must not confirm.

| option | outcome |
|---|---|
| The gate needs all workers while a controller is missing. | Not built. Losing one machine with a controller and a worker, plus a power cut, would stop the cluster. |
| Joint quorums of consecutive placements. | Not built. A change that all controllers witnessed never reaches the old workers, so the gate would need a second rule. |
| The controllers store the set of witnesses, and replace it only when all three are up. | Built. Workers need to know nothing about membership. |

A replacement has two steps, as in Raft's joint consensus. The cost: while a controller is down, added workers do not count,
and evicted ones still do. Starting that controller, even with an empty disk, ends that.

An unconfirmed rollout was still committed and activated, so workers could forward by a version whose number was later reused.
A commit now waits until its reservation is witnessed. That is free while half of the workers are up, since they store the
position with the proposal. A write that the reachable nodes could not witness is not started.

`consensus/model_check.rs` runs the real gate and sets over additions, evictions, elections and delayed requests of deposed
leaders. It finds a lost write if the leader confirms with the newest members, as it did, or if either step is skipped. It
abstracts Raft to a committed log, and assumes one old disk.
