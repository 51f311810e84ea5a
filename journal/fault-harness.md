# Checking a history of real processes

**Problem.** A reply must be judged while clients change the policy and the events, and while the topology changes.

**Choice.** Each policy and event batch has a serial number, so the history bounds which ones a reply may reflect. The
faults in force give the expected components. Once each component has converged, every reply must equal `simulate` for
that topology. Before then the state of the sessions is unknown, so only loops, stale paths and versions are checked.

## Wrong expectations

Each of these failed a correct cluster.

| expectation | observation | correction |
|---|---|---|
| A confirmed event is in force on every side. | An isolated worker seemed to need 62 s. | It keeps the batch that it had. |
| A throttled worker cannot acknowledge. | It did, between pauses. | It does not count as isolated. |
| Once routes converge, `unreachable` is a false suspicion. | Workers reached the leader 2 s after their peers. | Only a change from `up` counts. |
| Audits converge in 90 s while links keep changing. | On 6,000 routers at a load of 60 on 8 cores, a convergence took up to 12 s and events restarted it. | Events stop after 15 s. The limit still counts from the fault. |
| The marker `link-set` is always listed as in force. | Batch 51 set a link's original delay of 51. | The delays start at 400,000. |
| No event crosses a one-way cut. | A worker that could still receive converged on the next epoch. | Batches of the first 5 s are allowed. |
| The leader reports one component, or all. | In a partition it joined the two components on its side, which had no link between them. | The leader must report exactly the workers that a quorum reaches, unless the cut is one-way or partial. |

## Planted bugs in the binary

| bug | result |
|---|---|
| Quiescence ignores the activity of a worker's children. | 45 violations in 2 faults. |
| The commit ignores workers that are not `up`. | None in 9 faults: the comparison with the dry run's digest refused those rollouts. |
| The same, without that comparison. | 84 violations in 9 faults. |

The second trial showed that the acknowledgment check covered only `deployed`. It now covers commits and reads too.

It also showed a gap that was closed only later: any refusal was accepted, so a wrong prepared table that the leader
refused looked like a correct run. A safe policy may now be refused only for its timeout. The same review added the
checks of quorums, full disks, deadlines and `committed` verdicts.

## Findings

- Continuous events restarted every rollout on an overloaded machine: none committed in 100 s.
- In 208 faults on 6,000 routers, a rollout with a timeout of 30 s was refused after 75 s, and one was deployed after
  50 s. A restarted controller times a rollout from zero, so the deadline check excludes faults of controllers.
- For a second, a new leader reported a healthy worker as `unreachable`.
- In one one-way partition, the side without a quorum did not converge, and stopped serving after four failure timeouts.
  It had learned of a manifest whose blobs it could no longer fetch. It now keeps converging on the one that it has.
- The simulator's 200 default seeds missed the planted bug in which a stopped worker resumes without a quorum. It needs a
  kill, a rollout and a restart in isolation, in that order. With that sequence as one fault, seed 8 catches it.
- With those new draws, seed 25 found a deposed leader that repeated one audit 1,550 times in 10 s. Each report had a later
  epoch than its own, so it discarded the report and asked again at once.
  The first fix answered `unavailable`, which the simulator's clients do not expect: the 200 default seeds passed, and 26 of
  32 ranges of 3,125 seeds failed. The read now waits.
- Five wrong answers were found by reading the code, all in commands that the harness does not send: batches of `routes` from
  two states, a rollout with the ID of a dry run, and three interactions of `network update` with `--expect-version`, `withdraw`
  and `only-change`. Each has a regression test.

## Every kind of write

The harness then sent five commands, and the lost updates and revived tokens of release 0.2.0 were all in the others.

**What a version must contain.** A rollout used to replace the policy, so its serial number gave the routes. With merging
it does not. Reading the merged text back and simulating it would trust the merge that is under test, and would need one
simulation for each version. Instead, files are modeled as named values (`contents.py`), of which only two affect routes.
The model merges by name, so it predicts each version and each conflict, and six simulated configurations suffice.

**Killing a leader between commit and reply.** A random kill rarely hits that window. With one controller and all workers
paused, the leader commits but has no witness, so the window stays open. A rollout needs the workers, so for it the harness
pauses the leader on a log line.

One new check was wrong at first: it read the newest version from the `base_version` of an `--expect-version` refusal. That
field names the version of the dry run, which can precede the version that caused the refusal.

**A large version deposed its leader.** A stress test, not the harness, found this. With a load average of 55 on 8 cores,
each attempt to commit a list of 1,900,000 prefixes lost the leadership, and the deposed leader suggested `cluster restore`.
The first guess was that heartbeats wait for the followers' disks, but openraft answers them without that wait. The leader
copied the entry twice for each follower, on the two threads that also send heartbeats. A trial removed the copies or moved them to
blocking threads. It was not kept, because small log entries remove the cause. Three alternating runs at a load average of
90 to 120 gave:

| | further elections | result |
|---|---|---|
| without the trial | 1, 0, 2 | refused at 60 s, deployed in 33 s, refused at 60 s |
| with it | 0, 0, 0 | deployed in 31, 40 and 48 s |

## The revised promises

A second reading of the documents found these promises without a check: unconfirmed versions, tokens and pending rollouts across a
restore, the timeouts of reads, rechecks, and that the gate still refuses during a fault. Each has one now. The exemption
for an old, unconfirmed version covers only a worker that the harness marked as stopped and started in isolation.

The first run reported 11 violations, all of one new and intended refusal: files that keep an edit after its rollback. Accepting
that reason everywhere would have weakened the check. The model now predicts the refusal, and requires it. The second run
reported one, in which the policy had an undone edit and the inventory a conflict. Either reason is right, so the model lists all.
It also had to learn that a rollout of a pulled policy includes the pulled inventory.

Requiring the refusal paid off within the hour. After a redesign of batches, an edit that was submitted while the rollback was
still pending was deployed without the undone line, twice in 32 faults.

## The target size on separate machines

**The question.** One machine cannot answer these, because its processes share a page cache, memory and a network stack:

- Does a confirmed version survive a real power loss on every machine? A killed process cannot show a missing `fsync`.
- With 20,000 routers, a million prefixes and a 31 MB policy, do workers of one core and 4 GiB deploy the first version, and
  reconverge within 30 s of each fault while they also run verdicts? Release 0.3.0 never finished that first dry run, for a
  reason that loopback hid: the leader sent the policy to each worker again every few seconds.
- Do 96 workers make a small change slower than 8?

The smallest cluster that answers them has 3 controllers and 96 workers, of which about 200 routers each fit in 4 GiB.

**The first run** found what loopback had hidden. The machines were virtual, and their network cost about 0.1 ms of a worker's
only core for each packet.

| build | observation |
|---|---|
| One write for each group, peer and acknowledgment | The first version was still being prepared after 100 s on 96 workers, and refused at 240 s on 16 and on 32. A worker exchanged 4,300 packets a second each way, of 1.2 KB, and its routing thread got 13% of the core. So fewer workers were no remedy. |
| Writes batched for each peer | 2,300 packets a second, of 3 KB. The first rollout took 98 s. After the leader and a worker lost power, an audit answered in 38 s. The network was not quiescent 57 s after that worker's return. The leader reached 2.8 GiB and a worker 2.5 GiB. |

That run had a burst every minute, four times the target rate.

**The final run** had the target rate; `docs/internals/fault-testing.md` has its faults. The answers are: confirmed data survives a real
power loss; reconvergence misses 30 s after every fault, and 90 s after a partition; and 96 workers are still slower than 8 for small changes.
The first rollout needs a longer timeout than the default. The BGP policy had 350,000 prefixes, because with a million it has 168 MB and exceeds the limit of 64 MiB.

| without faults, one run each | 31 MB of rules | BGP | 6,000 routers, 8 workers | the same, 96 |
|---|--:|--:|--:|--:|
| first rollout | 129 s | 223 s | 19 s | 17 s |
| one ordinary verdict | 1.2 to 1.5 s | 1.2 to 2.6 s | 0.13 to 0.20 s | 0.25 to 0.44 s |
| slowest of 20 generated edits | 24 s | 27 s | 3.8 s | 5.1 s |
| slowest of 20 reranking edits | not run | not run | 47 s | 10 s |
| rollout of one edit | 5.7 to 11 s | 5.2 to 7.6 s | 0.3 to 0.9 s | 0.5 to 1.7 s |
| 20 concurrent rollouts | 41 s | not run | 4.4 s | not run |
| a link fails | 3.8 s | 8.5 s | 0.19 s | 1.7 s |
| `audit` afterwards | 19 s | 39 s | 5.1 s | 2.6 s |

Pacing and larger groups were expected to shorten the first rollout. With them it took 129 s, and without them 98 s. Those are single
runs on different machines, so they show no gain, and do not prove a loss.

The model of undone edits was wrong once more, in a run of 32 faults: it ignored the inventory's variant, which is no serial. An ordinary edit
can undo that too, so the refusal is permitted and not required. The recorded history passes the corrected check.

## Release 0.5.0

**The question for separate machines** was whether [the changes to recovery](recovery-on-many-machines.md) keep the 90 s under client load and
after a real power loss, with routes that equal `simulate`. They did for the faults that ran; the goal of 30 s was missed. The run was cut
short, so it lacks pauses, single machines, a reranking rollout and rollouts during a fault. The earlier runs had rollouts during their
faults, so the columns differ in load too. The local harness has no result for `carrier` in this release.

| one run each | previous release | 0.5.0 |
|---|--:|--:|
| the leader and 16 workers are cut off; that heals | 125 s; 95 s | 37 s; 5.4 s |
| all machines lose power: 31 MB of rules; BGP | 94 s; 230 s | 38 s; 70 s |
| first rollout of 31 MB of rules | 129 s | 53 s |

Three checks became stricter. Every command must end within 10 s of its timeout, also a rollout during a fault of a controller.
`routes` and `explain` during one worker's return must equal the state with it or without it. The remote checker compares route tables.

One expectation was wrong: the remote model compared an RPKI export by lines, but the cluster stores three fields of each entry,
as `docs/language.md` says. The first deployed refresh therefore looked like a wrong merge.

The first BGP rollout was refused at its timeout of 90 s, and the command took 103 s. The cause of the 13 s was not measured. The refusal
consumed version 1, so every edit with `--base-version=1` failed, and the BGP timings without load were lost. `record` still assumes version 1;
that run used a copy with version 2. Give a large first rollout a long timeout before a recording.
