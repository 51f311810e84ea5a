# Merging concurrent edits

## Problem

Two engineers rolled out different edits of one version. Both commands succeeded, and the first edit was gone.

## The first merge, since replaced

A merge of lines was ruled out by reading the workload: a prefix list is one line of up to several kilobytes, and rules are
often appended at one position. A merge of the compiler's syntax tree loses comments and layout, and cannot run in `pull` on
files that do not compile yet. So the merge splits text into items that keep their white space, diffs the items with
`imara-diff`, and splits again only an item that both sides changed.

| input (opt-level 1, wall time on a busy machine, `benchmark_merge`) | merge | diff and change set |
|---|--:|--:|
| 1.2 MB in one file, 300 pairs of generated edits, no conflict | 9.5 ms | 1.9 ms |
| 58 MB in 9,991 files, one rule inserted by each side | 111 ms | 40 ms |

Wrong guess: that a repeated submission needs only a comparison of the insertions at one position. The property test found a
duplicated `if` branch, because a removal on the other side moves the position. A last pass now drops the second copy.

The prover could decide whether two conditions exclude each other, but it needs a policy that compiles and has both. A
syntactic check over equalities, ranges and prefix blocks covers every generated edit, and a wrong "no" is only a conflict.

## A merge that does not guess

The first merge paired removed and added items by position and similarity, and had its own parser. It deployed an edit of the
rule for one AS on another AS, merged two reorderings into a third order, and split CSV rows into tokens. Its property test
had only insertions and removals, and no model of which rule an edit was made to.

| option | result |
|---|---|
| A library's three-way merge of lines or tokens, extended for insertions at one position | Not built. It aligns by the longest common subsequence, which is the same guess: among similar rules of several lines, a changed line lands in whichever rule has that position. It also needs the syntax to repair commas and `or`. |
| Items of the compiler's syntax tree, identified by equal code or an equal key | Chosen. The library's diff only finds equal items and comments. |
| Replaying the edit over each version since its base | Not built. It tells a removal and a later insertion from an edit, but if one version makes the same edit and the next changes it again, the submitted edit disappears with no conflict. |

Similarity remains in one place, where it can only add a conflict. If both sides remove a rule and one inserts another, that
is an edit against a removal, or two unrelated changes. It counts as an edit unless the rules have no literal in common, and
either no name or no route.

The check parses the merged text again and compares counts of equal items in all four versions. It shares the tree with the
merge, but not the alignment, the ordering or the writer. Wrong guess: that the result would be shorter. The parser and the
pairing by similarity are gone, but the check, `or` chains, data files and the rules for moves are new.

## Large files

Parsing four whole versions took 325 ms for 1.2 MB (opt-level 1, busy machine), against 9.5 ms for the first merge. Dropping
lines that look like whole rules would need a second parser again, and could join two lists. Instead one parse of any recent
version gives runs of items. A run that all three versions contain is reduced to its first and last item, and the parse of the
short texts confirms that those are still neighbors in one list.

## Whose line CI deployed

A pull request is verified with one token and deployed with another, so every removal looked like undoing another author.
Treating the last author with no base as CI is wrong exactly when it matters, after an urgent fix from a clone. A flag for the
deploying token would need every pipeline to change. The recipe's request IDs already name the commit, so a token that cannot
deploy treats those versions as its own.

## The base after a rollout

With the pulled version as the base of a second edit, removing one's own first edit is no change at all, and is silently
dropped. With the merged version as the base, the second edit removes what was merged in. The right base is what was
submitted. The client could record that, but not when it dies before the reply. So the cluster stores the submitted content
under the ID of the directory, and the client writes nothing. The ID is the inode and time of the record file: a random ID
inside the file would be shared by copies of the directory, which would then undo each other.

## A rollout with no base

Comparing with the previous version alone misses an edit that is two versions old. Diffing the whole history costs 2 ms for
each version and megabyte. Each version therefore stores the hashes of what it added and removed, and the check walks those.
Whole lines were too coarse: adding a prefix to a colleague's list looked like removing their line. So prefixes are elements
of their own.

## Storage

Storing each file once would still store 1.2 MB for every edit of a one-file policy. Policies and inventories are cut into
content-defined chunks of about 32 KiB instead. An inventory is kept in its parsed form, which older databases have too, and
is written back as canonical CSV.

A rollout in progress was positional postcard. Rewriting the log and the snapshot at startup would work, but a request ID is
never empty, so an empty string can mark the new encoding, and old entries are read as they are.

## What an independent check found

- Wrong guess: that a copied directory can safely fall back to the pulled version. Reverting an edit in the copy was
  reported as deployed and changed nothing. Both possible bases are now merged, and different results are refused.
- 30 million empty lines made the merge allocate 2.4 GB. Lines, items and hashed elements now have limits.
- Wrong guess: that an order which both sides accept makes two branches independent. A branch inserted above a colleague's new
  `prohibit` took all its routes. The test for insertions at one position now applies to edited branches at any distance.
- A rule that one side deleted returned when the other had moved its condition into a `let`. Following definitions would cover only
  that rewriting. Counting the rule's names and literals in the changed files covers any, and can only add a conflict.
