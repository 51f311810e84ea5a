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
STEP4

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

RUNS
