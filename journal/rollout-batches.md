# Deploying queued edits together

## Problem

Each edit of a burst was verified twice (when queued, and at its turn), and then took its own prepare and three log entries.

## Options

| option | outcome |
|---|---|
| One dry run of all queued edits, bisected on failure | Rejected on paper. An edit would have no diff of its own, and one edit's `--allow-loss` would cover another's loss. |
| Each edit against the committed version, plus one run of the sum | Rejected on paper. Two edits that lose routes only together cannot be attributed. |
| A chain: each edit against the result of the one before | Built. Verdicts equal those of serial rollouts, and there is one prepare for a batch. A failure repeats the merges and dry runs behind it. |
| Preparing while the dry run is running | Not built. Every refusal would use up a version number, and workers would load policies that do not fit the network. |

A version number names one policy. A member that times out changes the policies behind it, so the batch takes new numbers.

## Bursts that cost one pass

Twenty concurrent edits of a policy of 2,700 rules on `transit` took 24 s with 8 workers on 8 cores. One of them reranks every
route. Each figure is one run, and other parts got faster between them, so the gains are not separate.

| cause | change |
|---|---|
| Each edit was proved when submitted and again after its merge, and the next merge waited for that proof. | The merge and the proof are two tasks. The submitted text is checked only if the merged one fails, so errors keep the author's line numbers. |
| Each policy entered the log whole, twice, and the leader held two copies for each queued edit. | Submissions, reservations and queued policies are patches of a committed policy. |
| Two jobs ran at once on a worker, on shards that four workers shared, and a warm-up reset the base. Each derived the previous edit's result again. | Each slice runs the chain in order, and warm-ups wait. |
| The first verified edit was prepared at once, and its prepare slowed the dry runs behind it. | A batch waits while the chain grows. |

The burst then took 10.3 s in two batches, of which 6.4 s was the prepare of the reranking. One edit took 0.24 to 0.46 s instead
of 0.8 to 1.0 s. One job for the whole chain was not built: it would save a round trip for each edit, but a refusal would
discard the rest of the job, and no dry run could start before the last proof.

Wrong guess: that a queued policy can be a patch of the newest version. In a long chain that base was gone at the reservation,
so whole policies of 31 MB entered the log again, and each queued edit kept another version in memory. The leader reached
2.2 GiB. The outline of a large root file was also rebuilt for each edit whose file had another name.

On `transit-growth` with ten times the rules, 16 workers on 16 cores, one edit took 3.0 s. A burst of 20 took 34 s for its first
17 edits and 114 s for the last ones, which include a change of a region's cost; the two prepares took 16 and 74 s. The leader
peaked at 1.4 GiB. Which allocations make up that peak was not measured.

## Checks

The model of three edits with three independent workers did not finish in 6 minutes on a busy machine. With only one worker's
messages reordered it has 1,493 states. The single-rollout model still reorders all three (240,615 states).
