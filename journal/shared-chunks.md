# Versions as trees of shared chunks

## Problem

At the target size the policy is one file of 31 MB. A version was one blob, so each step of a one-line edit copied, hashed or
wrote all of it: the request, the merge, the log, the archive, each job, and each worker's database. Three kinds of patch hid
that on the network only. With the leader on one core, 20 concurrent rollouts took 16 s of that core.

## Options

| option | outcome |
|---|---|
| Workers fetch the missing nodes of a tree, level by level. | Rejected on paper. An edit takes three round trips, and a first transfer a thousand requests. |
| Messages carry the new nodes. | Rejected on paper. An edit is then 50 KB for each worker instead of 0.5, and the last job of a chain of 20 a megabyte. |
| A tree has a flat byte form, and the existing byte patch applies to that form. Computing and applying it skip shared nodes. | Built. Relays, snapshots and the patches in old logs need no change, and an old blob is a tree of one leaf. |
| Store the CSV texts of an inventory, so that a client can always send a patch. | Not built. They are ten times the parsed tables. The leader remembers the last texts that it received instead. |
| Leave archived blobs out of a snapshot. | Not built: loading a state would depend on the archive. The encoded state is cut into chunks, and only new ones are written. |

The HTTP field `policy_patch` remains a separate encoding, of the same chunks. A client has only hashes of the base, and cannot
compute a byte patch.

## Results

The policy of `--scale 10` on the routers and links of `transit-growth`, with 6,000 originations so that the engine does not hide
the leader. The leader has one core; three workers, the followers and the clients share eight. Each figure is from one run.

| | before | trees, and merges by chunk | and the incremental compiler |
|---|--:|--:|--:|
| one verdict | 0.60 s | 0.41 s | 0.17 s |
| its "merge and diff", without and with a merge | 24; 118 ms | 1; 32 ms | 1; 31 ms |
| its "apply the patch" on a worker | 13 to 40 ms | under 1 ms | under 1 ms |
| slowest of 20 verdicts | 12.8 s | 9.9 s | 2.5 s |
| one rollout | 2.0 s | 0.88 s | 0.37 s |
| the workers' storage threads, for 5 rollouts | 4.25 core-s | 0.06 | 0.03 |
| slowest of 20 rollouts | 17.1 s | 9.5 s | 3.8 s |
| the leader's peak | 1,366 MiB | 1,188 MiB | 572 MiB |

SHA-256 was then 30% of the leader in a burst of rollouts. Half of that was the fingerprint of the request, which now comes from
the hashes of its chunks. The other half is `source_hash`, whose definition is public.

A verdict on one added link or router of `transit` fell from 0.69 to 0.82 s to 0.30 to 0.43 s. Sending fell from 200 to 12 ms, and
parsing and comparing on the leader from 160 to 35 ms.

## The burst of 20 rollouts on `transit`

CPU time by thread, with 8 workers on 8 cores:

| core-seconds | before | without background jobs during rollouts |
|---|--:|--:|
| dry runs | 48 | 26 |
| prepares, with their connections | 76 | 44 |
| warm-ups and rechecks of a version that was about to be replaced | 43 | 0 |
| controllers | 7 | 3 |
| the slowest wait | 23.1 s | 11.3 s |

The engine also changed between the columns, so only the third row is a gain of the scheduler.

Wrong guess: that the chain lost time on bases that no worker had, or on repeated prepares. The burst was two batches, of 1 and 19
edits. Two of its edits, a region's cost and a drain, change most routes: alone they took 14 and 10 s, against 0.5 s for a typical
one. So one job for the whole chain was again not built, since it would save only round trips. Nor was a prepare beside its dry run:
in a reranking rollout both keep all cores busy, with no gap between them at a resolution of 0.5 s.

With the later changes of the engine, three runs of the `rollouts` suite gave 5.6 to 5.9 B for the burst, against the goal of 4. B was
1.8 s, on 8 cores of a machine whose other cores were busy. What remains is the two wide dry runs and the one wide prepare.

## The whole target size

`transit-growth` with that policy, 16 workers on 16 cores, and the leader pinned to one of those. One run:

| | wait | leader, core-s | workers, core-s |
|---|--:|--:|--:|
| one verdict, of six | 0.28 to 1.18 s | 0.08 | 5 |
| slowest of 20 verdicts | 6.5 s | 2.0 | 58 |
| one rollout, of five | 1.0 to 2.1 s | 0.44 | 12 |
| slowest of 20 rollouts, none of a region's cost | 14.0 s | 5.8 | 159 |

The workers' figures omit background jobs. The leader peaked at 829 MiB.

These changes came after that run, and their gains were not measured: the fingerprint above, one log entry for several
submissions, snapshots in chunks, inventory merges of only the changed prefixes, and replacing a merge's outline earlier.

`network update` with one added link still takes 4 s on `transit`, against 0.3 s for its verdict. Its prepare uses as much CPU time
as that of a reranking, because a worker continues from its routes only on the same topology.
