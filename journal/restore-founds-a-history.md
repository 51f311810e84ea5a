# A restore founds a new history

## Problem

A restore changed one disk, which could start at any later time. To decide whether the other nodes' writes preceded the command, it
kept a log of process IDs and their contacts. To keep version numbers consecutive, it asked every node, reserved the numbers of late
workers, and fell back to the clock when one was evicted. It took the members from whichever disk was newest, and decided commits by
comparing the databases of one machine. Four failures remained, each because two different pasts leave the same disks.

## Options

| option | result |
|---|---|
| A pending restore expires after some minutes of the machine's uptime. | Not built. Writes within that window are still discarded silently. |
| The command listens as the controller for some seconds, and may discard what it hears. | Not built. Workers that are down at that time force a second restore, and a stale disk still wins if they are down later. |
| Two of three controllers suffice. | The model check refutes it: restore on 1, abandon, restore on 2, write on 1 and 3, and disk 1 reverts. |
| All three controllers, as in etcd. | Safe, and one sentence. Alone, it makes the documented procedure on one controller do nothing. |
| All three, or else only writes that the replaced database had. | **Chosen.** The second half is one comparison for each node, and also tells the operator why nothing happened. |

A controller whose restore cannot take effect used to stop the whole cluster. Now the others treat it as down, because one old disk must not
need an operator before rollouts continue.

## Version numbers

| option | result |
|---|---|
| The highest known number plus 1,000,000 | Repeats if the same backup is restored twice with all disks lost between. |
| Unix seconds | A small cluster deploys several versions a second, so a quick second restore repeats them. |
| Unix milliseconds, or the highest known number plus 1,000 | **Chosen.** It costs 13 digits. It needs either a correct clock or one surviving disk. |

## Change requests

A request that was closed after the backup returned with its approvals, and `rollout --verdict` deployed it.

| option | result |
|---|---|
| Close every open request. | Not built. Each author would have to verify again, although few requests were declined. |
| Keep them open, and drop their approvals. | **Chosen.** As with tokens, someone must confirm what the discarded history may have ended. |

## What users lose

Consecutive numbers, workers that stay members although the backup lacks them, and a backup that replaces a file with a discarded version.
A database of 0.5.0 that ends with a rollout always needs `--committed-version`.
