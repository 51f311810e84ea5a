# `pull --keep-local` lost a local removal, or every deployed edit of a file

Found by an independent test of the merge. If a colleague had moved a prefix that the author removed, the flag kept the prefix. If one side
reordered two branches and the other edited one, it kept the whole local file, and the next rollout undid unrelated rules.

**Cause.** `pull` assumed that the result of a merge has the local side of every conflict. A conflict between two lists leaves the
result as it is, and one of a whole file takes the local file.

**Fix.** The merge lists those conflicts, and `pull` writes nothing if there is one. No text is the local side of such a conflict: the
colleague's new entry may be a move or an unrelated edit.

**Test.** `keep_local_loses_no_local_edit_and_no_unrelated_deployed_one`.
