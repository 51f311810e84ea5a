# The fault test of the target size on one machine

An independent test of 0.5.0 noted that P2 was only partly shown at the target size. [The last run](fault-harness.md#release-050) had no
pause, no lost worker and no rollout during a fault. Its first BGP rollout was refused, and `routes` timed out after recoveries.

## Method

`faults.remote.single_machine` ran release builds on one virtual AMD EPYC with 32 cores, AVX-512 and 64 GiB. Three controllers and the workers
each had a network namespace. Settings were the defaults, except `thread_count = 2`. The clients and the simulations of the checks shared the cores.

The network has 20,000 routers in a transit topology, and about 100 assertions were stored.

- *rules*: 1,000,000 destinations, and one file of 31 MB with 27,000 rules and 1,700,000 prefixes.
- *BGP*: 470,000 destinations, which give 1,994,504 entries in 1,862 files of 81 MB. More would exceed the target of 2,000,000 entries.

A burst of 16 verdicts and 4 rollouts began 3 s before each fault, which is about four times the target rate. Each fault or repair lasted until
both observers' audits covered their components, `routes` had answered, and 10 s had passed.

**This is less than the target** of 1,000 workers, 50,000 rules, 10,000 files and 1,000 assertions. 32 workers already took 54 GiB with the clients.

## Results

Seconds, from the start of a fault to the first of an uninterrupted sequence of correct audits. The limit is 90. These are the first five runs, in order.

| | 1: rules | 2: BGP | 3: BGP | 4: rules | 5: BGP |
|---|--:|--:|--:|--:|--:|
| workers | 32 | 24 | 32 | 32 | 32 |
| the first rollout | 35 | 47 | 46 | 29 | 49 |
| a worker is paused; resumes | 28; 13 | 49; 17 | 22; 16 | 25; 14 | 20; 17 |
| the leader is paused; resumes | 0.4; 1.7 | 0.7; 0.6 | 0.4; 0.3 | 0.1; 0.3 | 0.3; 0.1 |
| a worker is lost; returns with an empty disk | 22; 17 | 46; 22 | 28; 20 | 20; 13 | 26; 18 |
| the leader and a sixth of the workers are cut off; that heals | 36; 3.9 | 47; 3.3 | 46; 3.7 | 30; 2.5 | 52; 7.4 |
| all nodes restart after SIGKILL | 35 | 49 | 43 | 30 | 52 |
| the longest wait of 96 verdicts; of 25 rollouts | 37; 79 | 35; 83 | 38; 67 | 32; 58 | 40; 75 |
| requests; states compared with `simulate` | 1,061; 14 | 1,102; 10 | 1,049; 11 | 1,044; 14 | 1,045; 10 |
| violations | 0 | 0 | 0 | 0 | **7** |

Runs 1 and 2 had the earlier, weaker checks. Run 1 shared the machine with a build, and run 2 had a first, larger estimate of the
[tables of sets](bugs/group-size-omits-set-tables.md). In runs 3 to 5, samples every 2 s showed at most 1.7 GiB for a worker and 2.9 GiB for a controller.

- With the default timeout, each first rollout deployed, and `routes` answered within 3 s after each recovery.
- The earlier timeouts of `routes` are explained: `record` gives it 30 s, and it waits for convergence. That recurred here, in recoveries of over 30 s.
- In each run, 15 or 16 verdicts failed with exit status 3, because all nodes were killed while they ran.
- The refused first rollout did not recur, but these runs cannot show that it is gone on 96 slow machines, where a packet costs far more.
- **Run 5 failed.** It was the first with the merge that finds shadowed edits through calls. After a new bogon, each preference for one
  session from the earlier base conflicted with the network-wide filter. The same edits had merged in runs 2 and 3. No route was wrong.

## Runs with the stricter checks

Three more runs had [the stricter checks](bugs/remote-checks-weaker-than-promises.md), the BGP policy and 32 workers, on another machine of that type.
Runs 6 and 7 had the seed and workload of run 5, and run 8 had seed 2.

| | 6 | 7 | 8 |
|---|--:|--:|--:|
| the first rollout | 64 | 55 | 54 |
| a worker is paused; resumes | 27; 18 | 25; 20 | 30; 23 |
| the leader is paused; resumes | no audit; 0.9 | 0.2; 0.6 | 0.3; 0.4 |
| a worker is lost; returns with an empty disk | 33; 25 | 29; 23 | 36; 21 |
| the leader and 5 workers are cut off; that heals | no audit; 6.7 | 57; 8.0 | 54; 7.8 |
| all nodes restart after SIGKILL | 55 | 69 | 68 |
| the longest wait of 96 verdicts; of 25 rollouts, with their retries | 53; 76 | 49; 90 | 43; 91 |
| requests; states compared with `simulate` | 715; 6 | 1,179; 10 | 1,171; 10 |
| `--gate-seconds`; accepted edits compared with `simulate --gate` | 240; 9 of 101 | 240; 9 of 103 | 90; 4 of 105 |
| violations | **5** | 0 | 0 |

**Run 6 failed.** Two of run 5's false conflicts remained, for [a second cause](bugs/customer-filter-conflicts-with-other-session.md). The other three
violations came from [the recorder, which stalled its clients](bugs/remote-recorder-stalls-clients.md). Runs 7 and 8 had both fixes.

On 360 routers, a run had 2 false conflicts before that fix of the merge. After it, one had no violation, and simulated 99 of its 115 accepted edits.

## Runs before 0.6.0

Consensus changed after run 8, so a release build from shortly before 0.6.0 repeated the test, with the BGP policy, seed 1, 130 generated edits,
32 workers and `--gate-seconds 90`. Run 9 was too small by mistake: its network had 470,000 rows of destinations, which are 171,000 prefixes, and its
policy had 28 MB. Run 10 had 470,000 prefixes and 81 MB.

| | 9 | 10 |
|---|--:|--:|
| the first rollout | 20 | **81** |
| a worker is paused; resumes | 9.4; 5.0 | 33; 28 |
| the leader is paused; resumes | 0.6; 0.3 | 0.9; 1.0 |
| a worker is lost; returns with an empty disk | 9.6; 5.9 | 33; 20 |
| the leader and 5 workers are cut off; that heals | 16; 3.7 | 58; 7.4 |
| all nodes restart after SIGKILL | 18 | 62 |
| the longest wait of 96 verdicts; of 25 rollouts, with their retries | 21; 46 | 53; 82 |
| requests; states compared with `simulate` | 966; 15 | 1,160; 10 |
| accepted edits compared with `simulate --gate` | 8 of 107 | 4 of 104 |
| violations; false suspicions | 0; 0 | 0; 0 |

The first rollout of run 10 came within 9 s of its default timeout; earlier ones took 46 to 64 s. One run cannot attribute that to the code or to the
host, whose speed [varied by a factor of two](conformance-after-fixes.md#both-releases-on-8-cores) in the preceding 20 minutes.

Run 11 repeated run 10 with a later build. It had no violation and no false suspicion in 1,236 requests; 10 states and 3 of 97 accepted edits were
compared with `simulate`. The first rollout took 81 s again. The recoveries, in the order of the table, took 33 and 29 s; 0.7 and 0.6 s; 43 and 28 s;
76 and 7.0 s; and **82 s**, which leaves 8 s of the limit. The longest waits were 66 s for a verdict and 94 s for a rollout with its retries.
Of the 96 verdicts, 15 ended in an error, and 8 of the 25 rollouts were refused. The slower recoveries were not traced to the code or to the host.

## Starts of 1,000 workers

They had taken [up to 192 s](scale.md#1000-workers-on-one-machine), with changes of leader. That did not recur on `carrier`.
`cluster up` took 12 s in both of two runs, and no leader stepped down. With the default timeouts, `benchmarks/partition.py` took 6.4, 4.4 and 5.9 s
for its first rollout, which it times from the launch of the last process. The likely reason, which was not isolated, is that only 40 of the workers now host routers.

That script had not been adapted to standby workers. It expected each to be a component of its own, so its partition step failed twice, and its
cut left all routers on one side. It now alternates the sides, and compares the workers that host routers. The partition then took 5.7 s and
its repair 1.1 s, with the digests of `simulate`.

## Worker memory over 300 changes

The independent test saw a worker grow from 310 to 415 MB. With the BGP policy on `carrier`, 300 edits were each verified and rolled out:

| after change | 0 | 20 | 60 | 120 | 180 | 240 | 280 | 300 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| anonymous memory, the mean of 8 workers, in MiB | 230 | 268 | 308 | 316 | 315 | 335 | 327 | 341 |

The first 60 changes add 1.3 MiB each, and the later ones 0.14 MiB, while the policy itself grows and single samples vary by 20 MiB. That fits
caches that fill up to their limits. Reading them showed no leak, and nothing was changed. A run of this length cannot exclude a slow one.
