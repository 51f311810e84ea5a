# A merge revived a rule whose prefix file was named from another directory

Found by an independent test of the merge fixes after 0.5.0. One author removed a `deny` of `d/l.txt`. The other
moved it to `d/b.mr`, where the path is `l.txt`. The merge deployed the rule. 0.5.0 refused it for the missing file.

**Cause.** The search for moved terms compared paths as text, and the merge now keeps a file that either side uses.

**Fix.** Two paths match if they can name one file.

**Test.** `a_removed_use_of_a_file_conflicts_with_its_move_to_another_directory`.
