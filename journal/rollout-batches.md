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

## Checks

The model of three edits with three independent workers did not finish in 6 minutes on a busy machine. With only one worker's
messages reordered it has 1,493 states. The single-rollout model still reorders all three (240,615 states).
