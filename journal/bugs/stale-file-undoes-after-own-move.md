# An outdated file undid a colleague's entry that its author had moved or restored

Found by an independent test of concurrent edits.

**Symptom.** Bob added a prefix. Ada renamed its file, or rolled back and forward. Her outdated files then removed the prefix with
no refusal. The verdict of the renaming said that it undid Bob's version.

**Cause.** An element belonged to the last version that changed it, and its hash includes the name of its file.

**Fix.** For files with no base, the search passes the author's own rollbacks, and follows an element through the author's own
moves between files. A file that only has a new name undoes nothing. The stored hashes did not change.

**Cost.** After such a rollback or move, the search reads the earlier edit records in order instead of using the index. It also
compares the two policies of each own version that it undoes and that moved something.

**Test.** `an_outdated_file_undoes_no_entry_that_its_author_only_restored_or_moved`.
