# The base of a pulled directory is recorded

Up to 0.5.0, the base was inferred from the inode and time of the record, the times of the inventory, the author and the
last submission. An independent test found a dozen bugs with that cause. Now the record lists the rollouts of its directory
([design](../docs/internals/rollouts.md#the-base-of-a-pulled-directory)).

## Options that were rejected

- **Rewrite the base after the verdict.** An interruption between the commit and that write leaves a wrong base. The record
  is written before the request instead, and the leader finds out which submissions committed.
- **Lock the directory during a rollout.** A killed command releases the lock while its request is still in flight.
- **Identify a submission by its request ID alone.** A user can reuse an ID with other files, so the ID is hashed with them.
- **Ignore the rollouts of other copies.** This was the first version of the fix. A record that is older than its files, such as
  one in version control, then drops a removal that 0.5.0 refused. Those rollouts are possible bases instead, whoever
  their author is, and a merge that depends on them is refused.
- **Give the base the identity of its history.** Versions before a restore remain valid bases. A merge depends only on the
  content of its base, so the record has a content hash.

## Limits

- The record cannot know of files that were deployed from outside the directory and then copied into it. See
  [copied-in-file-drops-removal.md](bugs/copied-in-file-drops-removal.md).
- The history has the rollouts of earlier releases only under the ID from the inode. A record of format 1 gets that ID once,
  when it is migrated. If it was copied before, its base is ambiguous, and `pull --base-version N` decides.

## Tests

`crates/metaroute/tests/cluster/checkouts/` has a test for each bug, the records of earlier releases, and a seeded model of
three authors. `a_copy_of_a_directory_never_ignores_an_edit` expected a copy to be refused; it now requires the exact
result of each removal.

Seed 3 of the model first failed on a documented conflict: both sides replaced one prefix with different ones. The model
now accepts a conflict if both sides remove one prefix and each adds another, and never otherwise.
