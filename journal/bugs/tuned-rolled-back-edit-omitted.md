# A rolled-back rule was omitted if a colleague had changed it first

Found by an independent test of concurrent edits.

**Symptom.** Ada added a rule, Bob changed its value, and both were rolled back. Ada's next rollout exited with 0, and left out the
rule that her file still had.

**Cause.** A rollback counted only if it removed a line of her edit. This one removed Bob's line.

**Fix.** A rollback also counts if her version is among those that it undoes, unless a later rollback undid that rollback.

**Cost.** If a merge omits an earlier edit of its directory, the leader reads the record of each later version.

**Test.** `a_rolled_back_edit_is_refused_after_a_colleague_changed_it`.
