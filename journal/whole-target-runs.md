# Where the time goes at the whole target, on separate machines

One machine cannot show what 136 one-core machines of different speeds wait for: the tail of a burst, the leader's cost for 136
results, and the idle time of a convergence. Each run below answers that for one commit, on the size that the goals name.

## Method

The workload has 20,000 routers, 1,000,000 prefixes, 50,000 rules in 9,995 files, 100,000 demands and 1,000 assertions. Each of 136 workers had
a virtual machine of one core and 4 GiB, each controller 4 cores, and all clients shared 8. Settings were the defaults, but for the log level.
Traffic passed through a tunnel on each machine's own cores, with a round trip of 2 ms. Each cell is one run, on other machines each time.

**The limit.** With 0.6.0, `simulate` took 215 core-seconds, or 1.6 s on 136 cores; it now takes about 100, or 0.75 s. A small edit needs about 0.1 s:
a `stat` of each file, three round trips, the repair and one stored write. A burst needs about one run from empty tables and one small edit. A first
rollout needs about 10 s: 240 MB along a tree, one compilation and two convergences.

The shares are the workers' means until 90% had finished, from `/proc/stat`. *Kernel* is sockets, the tunnel and page faults. Disk was at most
0.1%, and the rest is time that the host took.

## After the first redesign of each stage

The earlier run is of "Move the shard of a faulty host to a standby, behind a lease", and the later one of "Record the leader's cost with 1,000
workers". The new merge, the sharing of compiled rules and the cheaper repairs lie between them. In the later run, the digests of the
base, of a drain and of a wide edit equal those of `simulate` in 0.6.0. The earlier build had a stale-gate bug, and its digests were not compared.

| seconds | 0.6.0 | earlier | **later** | limit | half; 90%; last | computing | kernel | waiting | why the last was last |
|---|--:|--:|--:|--:|---|--:|--:|--:|---|
| one verdict, median of 10; the worst | 2.6; 3.9 | 0.87; 1.05 | **0.47; 0.87** | 0.1 | 0.06; 0.08; 0.17 after the dispatch | 14% | 10% | 72% | its task waited 0.085 s in transfer and queue, for 0.04 s of work |
| the same after a colleague's rollout | 5.4 | 1.76 | **0.55** | 0.1 | | | | | |
| slowest of 20 | 36 | 6.3 | **4.9** | 0.85 | 3.6; 4.9; 4.9 | 44% | 14% | 36% | a wide edit, whose slices ended at 2.1, 2.8 and 4.1 s |
| the same on a base about 20 versions old; again | 55 | 53 | **7.6; 8.2** | 0.85 | 7.0; 7.1; 7.5 | 43% | 12% | 40% | an RPKI refresh, and a wide edit, after 2 s of uploads |
| the same, with a worker paused 4 to 8 s earlier | 72 | | **8.5** | 0.85 | 5.4; 6.0; 8.6 | 50% | 18% | 25% | up to 5.2 s in a worker's queue, beside the reconvergence |
| first rollout | 106 | 64 | **50** | 10 | all at 47.7 | 17% | 18% | 61% | barriers; the busiest routed for 9.1 s, the mean for 6.0 |
| rollout of one edit | 12 | 10.7 | **7.4** | 0.3 | all at 7.0 | 21% | 21% | 53% | the busiest routed for 3.4 s, the mean for 1.4 |
| 20 rollouts | 5 refused at 90 | 82 | **36** | 3.5 | all at 35.2 | 28% | 17% | 49% | one batch; the busiest routed for 8.0 s and ran jobs for at most 7.0 |
| a backbone link fails; returns | 7.8 | 3.1; 3.9 | **1.9; 2.6** | 0.2 | all at once | 13% | 11% | 72% | the busiest routed for 2.6 s in all, the mean for 0.2 |
| a machine dies, until a standby has made the network complete | never | at least 31 | **29 to 33** | 21 | all at once | 25% | 13% | 58% | 20 s are the replacement timeout |
| a worker's GiB at rest; at the peak | 1.2; 2.1 | 0.71; 2.06 | **0.72; 2.06** | | | | | | |

The stages of one verdict in the later run, as medians in ms. A worker's are those of the task that finished last.

| client reads | sends and receives | leader compiles, proves | diffs, plans | transfer and queue | worker decodes, specializes | converges | compares | leader judges | stores |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 52 | 61 | 44 | 45 | 85 | 10 | 20 | 5 | 35 | 22 |

## What stands in the way

- **A single verdict** has no large stage left. Ten stages of 5 to 85 ms are in series, and a wake-up costs more on these machines than on real ones.
- **A burst** costs each worker 2.4 s of CPU, three times a run from empty tables. It has two wide edits, which every worker specializes
  again (up to 2.3 s beside other tasks) and repairs at about the cost of such a run. Small edits then wait 1.2 s in the median behind them.
- **On an old base**, the client's stage *send and receive* takes 1.5 to 2 s in every request, against 0.09. The patch referred to the newest version, so
  the client uploaded each file that a colleague had changed. It now refers to the edit's base. On one machine, with a base three RPKI refreshes old, that
  stage fell from 88 to 177 ms to 15 to 42 ms, for five edits with the two clients alternating. The 136 machines have not run this change.
- **Rollouts** still wait at barriers for half of their time, and the busiest worker has up to 14 times the mean. After the replacement, a drain took
  6.4 s with a mean of 0.18 s of routing, and 2.4 s on the busiest.

We had guessed that the leader would limit a burst at 136 workers. It used 1.3 cores of 4, and 1.7 on an old base.
