# The whole target on hundreds of machines

## The question

With 136 workers a burst takes 3.3 to 4.0 s, and the leader and the slowest machine set the wait. A thousand processes on one machine share its
cores, so they cannot show whether the leader keeps up with 1,000 connections, whether a wide edit gets faster, or what a first rollout's transfer
costs. This run asks that, first without faults and then with dead, slow and restarting machines.

At most 500 machines were available for either run, so they have 496 workers. A run on 1,000 machines remains to be done.

## Where the time went in the first run

One run of "Record the leader's cost with 400 workers", by the [method and the limits](whole-target-runs.md#method) of the earlier ones. 133 workers hosted routers, and dry runs had 165
shares with three owners each. The digests of the base, of a drain and of a wide edit equal those of 0.6.0. The shares of time are the means of all 496 workers
over the whole step; disk and steal were at most 1%. The limits are those for 136 workers. For 496, a burst's is about 0.3 s.

| seconds | 136 workers | **496** | limit | half; 90%; last | computing | kernel | waiting | why the last was last |
|---|--:|--:|--:|---|--:|--:|--:|---|
| one verdict, median of 10; the worst | 0.41 | **0.35; 0.65** | 0.1 | its shares: 0.04; 0.07; 0.15 | 5% | 2% | 93% | one share's repair took 0.11 s |
| the same after a colleague's rollout | 0.52 | **0.49** | 0.1 | 0.49; 0.54; 0.63 | 36% | 12% | 52% | background work on the new version shared the cores |
| slowest of 20 | 3.3 | **2.5** | 0.85 | 2.1; 2.5; 2.5 | 24% | 7% | 69% | a small edit: 0.7 s in the clients' machine, 1.3 s in and before the leader's compiler |
| the same on a base 23 versions old | 3.4 and 4.0 | **5.2** | 0.85 | 3.1; 3.5; 5.2 | 18% | 3% | 78% | an RPKI refresh: 1.3 s in the leader's queue, 2.0 s in the merge check |
| first rollout | 52 | **42** | 10 | | 11% | 10% | 78% | the busiest routed for 10.5 s; the leader sent 516 MB |
| rollout of one edit, three times | 1.6 | **0.96 to 1.05** | 0.3 | | 9% | 4% | 86% | |
| 20 rollouts | 16.4 | **11.4** | 3.5 | 11.4; 11.4; 11.4 | 13% | 4% | 82% | one batch; the leader used 14 s of CPU |
| a backbone link fails; returns | 0.6 | **0.40; 0.28** | 0.2 | | 4% | 3% | 93% | the busiest routed for 0.26 s |

Then three machines were dead, three shared their core with five busy loops, and three restarted every 20 s. One of each kind hosted routers.

| seconds | | half; 90%; last |
|---|--:|---|
| one verdict, median of 10 | 0.43 | 0.43; 0.54; 0.57 |
| slowest of 20 on an old base, in three bursts | 4.0, 3.6, 4.7 | 3.2; 3.7; 4.0 and 3.1; 3.4; 3.6 and 3.6; 4.2; 4.7 |
| from the faults until `audit` is complete | about 31 | |
| rollout of one edit, three times | 10.8, 1.2, 1.8 | |
| 20 rollouts | 25 | 24.9; 25.0; 25.2 |

The dead host was replaced after 20 s. The restarting one was still being replaced after 90 s, when the run ended, and `status` did not name the slow ones.

## What it shows

- **The leader is now the limit of a burst.** It used 5.9 s of CPU on a fresh base and 11.4 s on an old one, on 4 cores, while the workers waited for 70 to 80% of the time.
  More workers cannot help with that. The two followers were idle.
- **A wide edit is not three times faster.** Its shares took 1.6 s in a burst, against 2.7 s with 136 workers, because there are only 165 shares.
- **The idle leader** takes 0.11 cores, or 0.38 with the machine's tunnel. A verdict adds 0.3 s and a rollout 1.2 s. By that sum, 300 changes an hour need 0.24 cores in the process.
- **Three of the four bursts on an old base lack one wide edit's verdict:** it conflicted with a colleague's change to the same routes.
- **A worker** held 0.62 GiB at rest after the first rollout in the mean, and 1.03 after 46 more. No step ended with over 1.25.

We had expected the first rollout's transfer to grow with the workers. It did not.

## Why a wide edit does not get three times faster

With 1,000 workers a share has seven owners, and six of them divide a wide edit's eight slices. `benchmark_slice` shows what such a part costs, on one loaded core, for three wide edits of the target:

| part | model, ms | convergence, ms | comparison, ms | result, kB | with LZ4, kB |
|---|--:|--:|--:|--:|--:|
| a share: 8 slices of 1,136 | 15; 102; 304 | 469; 545; 631 | 45; 96; 43 | 66; 283; 91 | 123 for the second |
| 2 slices | 10; 111; 357 | 178; 220; 207 | 16; 36; 10 | 46; 203; 47 | |
| 1 slice | 10; 103; 429 | 171; 122; 173 | 8; 15; 8 | 19; 98; 40 | 28 for the second |

An eighth of the prefixes costs a third to two thirds of the time. Every part builds the model, and converges at least one block over all 20,000 routers. Its result has counts for most routers and
links, so eight parts send three times the bytes of the share: over 100 MB to the leader for the second edit. We had planned more and smaller slices, and these figures ended that plan.
Results are now compressed. Zstandard would save another fifth of the bytes, at the price of a C library.

## The second run

It asks whether the leader still limits a burst after [the merge check moved to the followers](old-base-cost.md), and whether slow and restarting hosts are now replaced. It is one run of
"Record rollouts beside a restarting worker on one machine", by the same method. Throughout, two standbys were dead, two restarted every 20 s, and two shared their core with busy loops.
The last audit's digest equals that of `simulate` on the pulled version 49, and that of a wide edit equals 0.6.0's.

| seconds | first run | **second** | limit | half; 90%; last | computing | kernel | waiting | why the last was last |
|---|--:|--:|--:|---|--:|--:|--:|---|
| one verdict, median of 10; the worst | 0.35; 0.65 | **0.33; 0.45** | 0.1 | its shares: 0.12; 0.18; 0.24 | 4% | 2% | 94% | one share's repair took 0.19 s |
| the same after a colleague's rollout | 0.49 | **0.51** | 0.1 | 0.48; 0.58; 0.72 | 9% | 2% | 89% | one share's repair took 0.33 s |
| each of three wide edits alone | | **1.1, 1.7, 2.8** | | the last one's shares: 1.2; 1.5; 2.4 | 35% | 3% | 62% | one share took 0.5 s for its model and 1.8 s to converge |
| slowest of 20 | 2.5 | **2.3** | 0.3 | 1.9; 2.2; 2.3 | 13% | 3% | 84% | a small edit waited 1.1 s for the leader's compiler |
| the same on an old base, right after 20 rollouts | 5.2 | **3.4** | 0.3 | 1.8; 2.4; 3.4 | 70% | 14% | 16% | a wide edit, on a worker that first updated its base for 0.6 s |
| the same 15 s later | | **2.4** | 0.3 | 1.8; 2.0; 2.4 | 39% | 5% | 55% | a wide edit whose merge check took 1.0 s and found a conflict |
| first rollout | 42 | **31** | 10 | | 10% | 8% | 81% | the busiest routed for 8.5 s; the leader used 21 s of CPU and sent 248 MB |
| rollout of one edit, three times | 0.96 to 1.05 | **1.05 to 1.22** | 0.3 | the first: | 9% | 3% | 88% | |
| 20 rollouts | 11.4 | **9.6** | 3.5 | 9.6; 9.6; 9.6 | 11% | 5% | 84% | one batch; the leader used 11 s of CPU |
| a backbone link fails; returns | 0.40; 0.28 | **0.26 or less** | 0.2 | | 8% | 3% | 90% | the busiest routed for 0.2 s |

Then one host died, one restarted every 20 s, and one shared its core with busy loops.

| | seconds |
|---|--:|
| from the faults until `audit` is complete | 25 |
| until the dead host is replaced; the restarting one | 20; 59 |
| one verdict, median of 10 | 0.34 |
| slowest of 20 on an old base, in three bursts | 2.2, 5.6, 3.2 |
| rollout of one edit, three times; 20 rollouts | 15.8, 1.5, 1.4; 23 |
| three further bursts, after the replacements; one at whose start the leader was killed | 2.5, 1.9, 2.1; 3.9 |

The burst of 5.6 s ended with an RPKI refresh whose merge check took 3 s. The rollout of 15.8 s ran while the restarting host's successor built its tables. The four last bursts reused some edits of earlier ones.

**Busy loops do not make a machine six times slower.** Again `status` named none of those machines, and this time we measured one: a spinning process got 47% of the core. The kernel's autogroups divide
the core between sessions, and the five loops were in one. So the slow workers on virtual machines ran at half of their speed, not at the intended sixth, also in [the critical path](burst-critical-path.md) and
[the old base](old-base-cost.md). We then stopped the host's process for 50 of every 60 ms. `status` named it within 9 s, and it was replaced after 22 s. Beside it the median verdict took 0.34 s, a burst 3.0 s, and two rollouts 1.6 and 2.2 s.

### 992 workers on the same machines

With two workers on each core and no faults, this shows only whether the leader keeps up with their number.

| | seconds | the leader's CPU seconds |
|---|--:|--:|
| first rollout | 24 | 15 |
| one verdict, median of 10 | 0.32 | 0.3 |
| slowest of 20; the same on a base that is 3 versions old | 2.4; 2.3 | 5.7; 4.7 |
| rollout of one edit, three times | 1.2 to 1.3 | 0.6 to 1.1 |
| idle, for each second | | 0.19 |

By these figures, 300 verdicts and 300 rollouts an hour need 0.31 cores. `status` called seven standbys slow, each of which shared its core with a host.

### What stands in the way

A burst of small edits waits for the leader: 6 s of CPU on 4 cores, while the workers are idle for 84% of the time. A wide edit waits for its slowest share. A rollout waits for every host that is converging, so a restarting host
costs up to 15 s until it is replaced.
