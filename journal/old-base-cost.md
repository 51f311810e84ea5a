# What an edit on an old base costs the controllers

## Problem

A colleague has usually deployed since an edit's base. The slowest of 20 such verdicts took 3.4 to 5.2 s, and the leader set that wait: it needed 9 to 11 s of
CPU on 4 cores, while two followers idled. One RPKI refresh took 3.4 s of CPU.

The limit is the text of the edit: a few ms. A program is one flat tree with 35,000 rows, so any pass that touches each row takes at least 2 ms. There were
nine passes that read every node, and took 8 to 70 ms each.

**Questions for separate machines.** With a cheaper leader, what ends a burst? What does a leader's death add?

## The cause

The compiler shares the nodes of an unchanged rule only with a version in which it has the same positions and ids, and each trace kept one such *placement*.
The submitted policy and its merge were compiled by turns, so each moved the other's rules. The caches of the later passes are keyed by address, and so missed too.
One of them also took its lock with `try_write`, which failed throughout a burst.

## Each step's gain

CPU in ms for each edit, on one machine at a load of 50 to 160, with the whole policy, 150 prefixes and one worker. So the results of 136 workers are missing.
The base is 20 versions old. The figures are from single runs, whose repeats differ by about 15%. A second figure is that of both followers, with 30 to 70 for idling. All digests are equal.

| step | 20 at once | 20 bases | one | an RPKI refresh | a rollout | one, without a merge |
|---|--:|--:|--:|--:|--:|--:|
| before | 598 | 627 | 361 | 3,420 | 482 | 156 |
| 1. A placement for each version. One cache by address for all passes. Traces for any RPKI table. Links are bound once. | 464 | 425 | 250 | 2,710 | 383 | 136 |
| 2. The search splits a `match` in one pass, and proves recurring steps once. Lists are compared only with their own versions. A `bgpq4` refresh is parsed where it changed. | 339 | 304 | 246 | 710 | 369 | 157 |
| 3. Followers check the merges. Versions share the index of the definitions. | 176 + 219 | 163 + 167 | 133 + 127 | 250 + 560 | 270 + 318 | 145 |
| 4. Route maps are reused. Tables are built in ascending order. | 150 + 202 | 156 + 188 | 131 + 144 | 250 + 690 | 262 + 347 | 98 |

The steps were measured in these groups, because a build took 5 to 9 minutes. The call graphs give the parts by themselves, in ms for one edit:

| change | before | after |
|---|--:|--:|
| placements: replaying traces | 36 | 21 |
| the cache by address: hashing for the IR; for the check, twice; indexing for the evaluator | 22; 35; 9 | 8; 13; 4 |
| traces for any table: compiling an RPKI refresh | 179 | 112 |
| the index of the definitions, and symbols with their hashes: compiling | 52 | 34 |
| comparing rows by address for the warning about unmatched rules | 26 | 8 |

Other policies, for 20 at once: with route maps for 12,000 neighbors the leader's 653 ms became 242, and with the BGP generator's policy 393 became 149.

## Where the check runs

| design | leader | all controllers | |
|---|--:|--:|---|
| On the leader (step 2) | 339 | 407 | One RPKI check occupies a quarter of the leader. |
| On a follower, which compiles the merge too (step 3) | 176 | 395 | Chosen. The total would have risen without the faster compiler. |
| The whole verdict on any controller | | | Not built. The causes need the compiled policy and the merged results, so those would cross the network. The leader would keep the results, which are half of its work. |

A follower can only confirm. The leader repeats a check that failed or took 1.5 s, so a refusal has one source, and costs two checks.

## Rejected on paper

- **Lists numbered by their content,** so that a new one moves no id. The prover orders its variables by these ids, and the keys are random in each process.
- **Patching the last compilation** instead of replaying traces. That is a second incremental compiler, for at most 25 ms.
- **Traces for any content of any list.** Two customers' equal lists share an id, so a trace cannot tell which one a rule reads. An RPKI table equals no other list.

## Wrong guesses

- We expected the checks of list edits to be slow because of the rows. A third of the time compared the RPKI table with a customer's list of 250,000 prefixes, to no use.
- We expected the copying of moved rules to dominate the compiler. It was 5%. Its cost was in the passes that followed.

## Runs on 136 machines

The whole target, with 136 workers of one core and three controllers of four. Each column is one run on other machines. Those of the second were slower, and those of the
third faster. The third also has faster workers' code, so only the leader's share of its gain is due to these steps. In it, the digests of the base and of two edits equal the reference's.

| seconds | before | step 3 | step 4 |
|---|--:|--:|--:|
| one verdict, the median of each set of 10 | 0.41, 0.55 | 0.46, 0.35 | 0.26, 0.26 |
| the same after a colleague's rollout | 0.52 | 0.38 | 0.30 |
| the slowest of 20 | 3.3 | 3.9 | 2.0 |
| the same on an old base, for each burst | 3.4, 4.0 | 4.7, 2.6, 2.6 | 3.1, 1.9, 1.6 |
| the CPU time of the leader for such a burst | 9.4 | 5.7 to 7.2 | 4.0 to 5.3 |
| the slowest of 20 on 20 bases | | 5.6, of which the clients read files for 3 | 2.8 |
| the slowest of 20 with a worker paused; with the leader killed | 6.7; 6.4 | | 2.9; 5.6 |
| 20 rollouts; the CPU time of the leader | 13.3; 17.1 | 14.2; 12.6 | 11.8; 7.7 |

Before, the wide edit of the first old-base burst was refused as a conflict. In the later runs it was merged and simulated, and ended that burst.
The rule that merged it [has been removed](semantic-merge-check.md#an-exception-to-a-shared-definition), so it is a conflict again.

Where the time goes in the third run, in seconds:

| burst | slowest verdict | half, 90% and all of the workers are done | a worker is busy; idle | CPU time of the leader |
|---|--:|--:|--:|--:|
| on the newest base | 1.96 | 1.45, 1.59, 1.85 | 1.11; 0.58 | 4.3 |
| on an old base, with the wide edit | 3.05 | 2.37, 2.65, 2.93 | 1.84; 0.86 | 4.8, and 4.0 on the followers |
| on an old base | 1.89 | 1.59, 1.64, 1.79 | | 5.3 |
| on an old base | 1.59 | 1.34, 1.35, 1.41 | | 4.0 |
| on 20 bases | 2.79 | 2.26, 2.35, 2.59 | 1.60; 0.81 | 6.5 |

- The wide edit reaches the workers after 0.85 s and takes 2.1 s there. Merging the results of the others slows its compilation.
- With the leader killed, 1.5 s pass until there is another. The wide edit then waits 1.2 s, is compiled in 0.5 and simulated in 1.85. The other 19 end within 4.3 s.
- One verdict, in ms without the workers: read 20, send 30, compile 33, prove 5, merge 4, plan 12, queue 4, judge 16, store 20.
- In the second run, a burst cost the leader's machine 2.0 s before the dispatch, 2.3 for the results and 0.75 for the tunnel.
