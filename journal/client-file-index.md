# The client reads only the changed files

## Problem

With 9,995 files and 76 MB of policy, `verify` spent 0.71 s reading and 0.13 s sending, of a verdict whose goal is 0.3 s. Twenty
clients on one machine of 8 cores spent 3.5 s. The limit is one `stat` for each file, about 15 ms on one core.

## Options

| option | result |
|---|---|
| Make the stateless read cheaper | Resolving symbolic links once for each directory, not for each `../` path, took the client from 1.1 to about 0.5 core-seconds. The rest is reading, hashing and validating 76 MB, which no stateless client avoids. Kept, for fresh checkouts in CI. |
| An index in the policy's directory, as git has | Not built. Only `pull` may write there, the directory may be read-only, and a second working copy would start cold. |
| One index for each user, by inode, size and timestamps | Chosen. |
| A cache of the files' contents, so that a deferred read cannot fail | Not built: it doubles the disk space and needs garbage collection. A deferred read instead checks the hashes, and the command fails if the file has changed in between. |
| A separate type for a submission, without texts | Not built. Every request type has `Sources`. A deferred text keeps each other use correct, only slower. |

The index belongs to one executable, identified by its own inode and timestamps. A version number would not do: a build that
normalizes RPKI exports differently, or knows another kind of reference, would use stale entries.

The request still named every file, and the leader's list named every chunk: about 1 MB of JSON in all. The leader also scanned every
chunk for carriage returns. Now both sides compare 128 hashes of groups of files, and name only the groups that differ. A cached copy
of the leader's list would have been simpler, but is stale in the usual case, after a colleague's rollout.

## Measurements

Six edits of that policy, old and new client alternately against one new leader, on a machine with other load:

| | 0.6.0 | first command | later commands |
|---|--:|--:|--:|
| read the files, ms | 696 to 769 | 202 | 45 to 53 |
| send and receive, ms | 57 to 71 | 15 | 13 to 19 |
| client CPU, ms | 1,080 to 1,150 | 570 | 110 to 120 |

Pinned to one core, a later command takes 74 ms of CPU, and a first one 474. The kernel has 61% of the profile, mostly path
lookups and thread wake-ups, and no function of the client has over 3%.

## What the first version missed

On 136 machines, `rollout` waited 2 s before its first request. It hashed the whole text for the ID of its submission, which read every
deferred file on one thread: slower than without the index. "Correct, only slower" had hidden that from every test. The ID now hashes the
chunks' hashes. A pulled directory had two more full reads, for the hashes of its inventory and of its files, and the same cache now has both.
