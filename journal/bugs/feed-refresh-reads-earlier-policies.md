# Each refresh of a feed read the policies of many earlier refreshes

Found by an independent test of the merge fixes after 0.5.0. No release had this bug.

**Symptom.** A job replaced 300 of 10,000 prefixes in each rollout, with no base. In an unoptimized build on a loaded machine,
the controllers' CPU time for one rollout grew from about 0.7 s to about 2 s within 40 rollouts.

**Cause.** To follow moves between files, the search for reversals read both policies of each own version that it undid.

**Fix.** The edit record stores whether the version moved anything between files. Only then are its policies read.

**Cost.** A rollout that changes several files and removes something compares those files twice.

**Test.** `a_refresh_of_a_feed_reads_no_policy_of_the_earlier_refreshes_that_it_undoes` counts the policies that are read: none,
and 16 without the fix. `an_outdated_file_undoes_no_entry_that_its_author_only_restored_or_moved`
checks that moves are still followed.
