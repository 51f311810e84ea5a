# Recovery as a repair

## Problem

At the target size, `audit` answered 113 s after a worker was killed, where P2 allows 90 s. A lost worker was not in the model,
so all workers started from empty tables, and did so again when it returned or when another failed. Any other change restored
and audited a worker's whole partition in each block that it touched: one backbone link cost three times a whole `simulate`.

## Design

| question | choice | rejected |
|---|---|---|
| Who knows which paths a lost worker has broken? | Everyone. The missing sessions are merged along the spanning tree, and count as failed links. | Only its neighbors. The others would explore stale paths until the withdrawals arrive. |
| What survives a view? | Each closed block, tagged with its run. Peers exchange the tags, and advertise a block again where they differ. | One agreed state for all. A close that is in transit when a worker fails makes that impossible. |
| What happens to the routes of a restarted peer? | They stay until its first message replaces them, and it listens to all peers before it selects. | Dropping them at once, which pays for a failure and a return. |
| Which classes share a block? | A function of the classes and the placement, cut into segments by content. | The learned order of a simulation. It depends on history, and one new class shifts every later lane. |
| How is a block stored? | For each selected candidate, the mask of its lanes. | A table for each class, which costs 32 searches for each router that a repair reads. |

Sending only slots, and recomputing all weights at the receiver, was estimated on paper. Each of 95 sessions would repeat the
backbone, so it would save no bytes with many workers, and would cost three times the processor time.

A comparison of weight layouts between workers was built and deleted. A derived model now has the layout of a new one.

## Roofline

For `transit` with 2,700 rules and 8 workers, from empty tables. It has 17,600 classes in 560 blocks, and 35,000 link directions.

| | floor | measured |
|---|---|---|
| core-seconds | 8.2, those of `simulate` | 36; 60 before |
| link extensions for each block | 3.3 passes, as in `simulate` | 3.9 passes |
| bytes | each final advertisement once: at most 1,150 exports for each worker and class, of which the policy passes a small part | 1.0 GB: 2,200 advertisements for each class, at 26 bytes |
| messages | one for each ordered pair of workers and turn. A window of open blocks needs about 25 turns: the longest path in workers, in each of two phases. That is 25,000. | about 53,000 |

At the target size with 16 workers, `simulate` takes 200 core-seconds, and the workers send 10 GB.

The processor time is far above its floor although the passes are not. The profile is flat: the protocol has about a third, and
the export filter, encoding, the path checks and the checksums have 2 to 5% each. A worker also visits a block 35 times, and
its rows have left the cache each time.

Messages cost more than bytes. On 96 one-core virtual machines, a packet took about 100 µs. With a message for each group, peer
and acknowledgment, packets of 1.2 KB took 87% of each core, and the first version was not prepared in 100 s. So groups now grow
with the number of workers, a turn sends one message to each peer, and a worker with many peers limits its rate.

## Steps

`cargo run --release --example benchmark_convergence`, on one block in 16 of that network. The counts are thousands of link
extensions, without those that learn the schedule. Times were too noisy to compare, on a machine with a load of 30.

| | from empty tables | a worker is lost | it returns |
|---|---|---|---|
| one phase | 7,860 + 570 reselections; 73 MB | 1,560 + 660; 10 MB | 2,490 + 300; 26 MB |
| **the transit routers first** | 4,840 + 50; 59 MB | 1,060 + 500; 8 MB | 1,950 + 210; 25 MB |

One message for each turn took the messages from 5,500 to 3,900, with one phase. The second phase added 300.

Quiescence is now detected by counters that are summed along the tree, instead of by an acknowledgment of each message. With 40
workers and one block in 4, that took the messages from 93,000 to 54,000, and those after a lost worker from 34,000 to 30,000.
With 8 workers it saved a fifth.

Restoring all 32 lanes of a router at once saved 18% of the restored rows after a lost worker, and added 72% for a drain. The
times differed by less than their noise, so it was not kept.

## The target size

`transit-growth` with 27,000 rules, 16 workers on 16 virtual cores with AVX-512, single runs, in seconds. `simulate` takes 17.7 s
there. The lost worker is worker-1.

| | 8 threads for each worker | 1 thread |
|---|--:|--:|
| `cluster up`; its convergence from empty tables | 79 | 74; 48 |
| a reranking rollout | | 68 |
| the rollout of one edit | 3.0 to 6.3 | |
| a backbone link fails; returns | 2.5; 2.7 | |
| the first `audit`; one after that link has returned | 16; 3.8 | |
| a worker is killed; until `audit` answers | 60 | 95; 115 |
| it returns; until `audit` answers | | 68; 85 |
| the largest worker after the start; at the end, in GiB | 0.9 | 0.8; 1.6 |

So with few workers the loss of one can cost twice a run from empty tables, and with one thread each it still exceeds the 90 s of
P2. The gap between the columns suggests that the repair is concentrated on some workers. That was not profiled.

## Wrong guesses

- That a repair would cost in proportion to its routes. The loss of one worker in 8 sends a seventh of the bytes of a run from
  empty tables, but takes 32 of its 36 core-seconds. Some lane changes at most routers of each block, a router costs the same
  for one lane as for 32, and all its neighbors must be restored and checked. A drain takes a fifth of that, and a link's metric
  a twentieth.
- That random tests covered the lazy repair. The check for stale paths read the weight of an advertisement that had not been
  restored. A new block has no routes there, which is harmless, and the test driver never reused a block. The audit found it in the
  first run at full size. The driver now reuses them.
- That priorities alone let events starve a rollout. An event also waited only for half of its own timeout, and then restarted
  the dry run. It now fails instead, without being stored.

## Restarting classes

The [new schedule](schedule.md#levels-and-phases) and [paths in lanes](path-vector.md#paths-in-lanes) took a third to a half off a run from
empty tables. The repair after a lost worker then cost about twice that run.

A block has about 80 origins, so almost any worker is near an origin of some lane in every block. That lane changes at a large part
of the network, and pays for 32. The other lanes change only behind the lost worker, and mostly together. So each worker now charges
every changed router to its changed lanes in equal shares, and the root sums those costs. The expensive classes are packed into full
blocks and converge from empty tables. The others are repaired, and the lanes are gathered into their blocks afterwards.

`transit-growth` with `rasmark.mr`, 1,013 of its classes and 16 simulated workers. The *factor* is the assumed cost of a repair at a
changed router, relative to a run from empty tables. Single runs on a saturated machine: a run from empty tables took between 4.3 and
7.3 core-seconds with warm memory, and sends 152 MB.

| factor | worker 1 is lost: restarts; core-seconds; MB | worker 9 |
|---|---|---|
| no restarts, and only the last phase | 0; 10.2; 22 | 0; 12.2; 37 |
| 2 | 172; 5.3; 30 | 181; 6.5; 37 |
| 4 | 266; 6.0; 45 | 380; 6.0; 66 |
| **8** | 407; 4.1; 67 | 714; 5.7; 116 |
| 999 | | 819; 4.2; 128 |

The optimum is flat. The goal of a third of a run from empty tables is missed with 16 workers, where a quarter to two thirds of the classes
restart. On 96 one-core machines, the loss of a backbone worker took a mean of 4.6 core-seconds of routing on each. A start from empty
tables took 10.3, compilation included.

| other change | before | after |
|---|---|---|
| A restarted worker listens until the last phase, and its peers advertise to it at once. With phases, it had first withdrawn every route that it did not have yet. | 7.1 to 8.2 core-seconds; 8,000 messages | 3.9 to 4.1; 1,400 |
| An audit verifies a new block against its closing audit and its peers, and recomputes the weights of one block in 32. | 10 s on 96 machines | 1.8 s |
| A small repair runs only the last phase. | 2 phases | 1 phase, and 1 round for the costs; not timed alone |

What failed, or was rejected:

- The first estimate followed only stored paths, so it missed returning links: `heal` after four isolated regions took 21 core-seconds,
  three times a run from empty tables. It now uses the number of routers behind each link in the sample routes. A link between two
  workers needed its own term, because only its sender sees a change.
- Prefetching the row of each update gained 5%, which is within the noise. Prefetching its neighbors too, or the whole block before
  its audit, gained no more. None is kept.
- Restoring a whole block and auditing all of it costs at least 60% of a run from empty tables, on paper.
- Keeping the received weights at rest would take about 1 GB on each of 16 workers, on paper.

## All changes together

Core-seconds for a quarter of the classes of `transit` with 2,700 rules, on 8 simulated workers, in three alternating runs on a busy
machine. The new figures include the placement by regions, and the return to the routes from before an outage.

| | before | after |
|---|---|---|
| from empty tables | 11.0, 7.2, 9.0 | 6.5, 6.1, 4.1 |
| the first audit | 3.3, 2.1, 3.5 | 0.9, 0.7, 0.5 |
| a worker is lost | 8.0, 7.3, 8.0 | 5.9, 4.7, 3.6 |
| it returns | 8.8, 10.6, 7.4 | 6.9, 5.4, 5.4 |

At the target size, with 16 workers of one thread on 16 virtual cores of an oversubscribed host, `cluster up` took 81 s and its
convergence 50 s, while other benchmarks ran on the other cores. That is no better than the earlier table, which is of another machine. `audit` answered 40 s after
a kill and 34 s after the return, and the largest worker had then peaked at 1.1 GiB. Isolating four regions took 49 s; the run was cut off
during their heal. In two other runs the host withheld half of the processor time, and `cluster up` missed a timeout of 120 s.

## Roofline after these changes

`transit` with `delay-first.mr`, 8 simulated workers, core-seconds on a saturated machine. One worker takes 4.5 in all.

| | floor | measured |
|---|---|---|
| passes over the links | 1 | 2.4; 2.3 in one process |
| the protocol and the audit | as in one process | 6.8, because the rows are cold at each of 50 visits |
| merging and tracing paths | | 3.1 |
| decoding and storing updates, and copies | | 3.3 |
| filtering and encoding exports | | 1.1 |
| all | 4.5 | 18.0 |
| advertisements for each class | about 1,800 final ones | 2,070 |

The ratio to a simulation has hardly changed, because the schedule made that faster too. An advertisement costs about 430 ns in all, and
a route in a simulation 50. With one advertisement for every three routes, a ratio of 2 would need 150 ns.

## Left

- A new origination has no estimate, so its class is always repaired.
- Heartbeats to 95 peers are still 190 messages a second each way, at half the usual rate.
- Other routers or links in the inventory, and another placement, still start from empty tables.
