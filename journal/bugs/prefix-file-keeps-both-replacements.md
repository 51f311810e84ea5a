# Two replacements of one line of a prefix file both stayed

Found by an independent test of the web page of 0.5.0. The manual promises a conflict.

**Cause.** Prefix files were exempt from the rule for two replacements at one position.

**Fix.** The exemption is gone. The property test `data_files_merge_as_sets` required the old behavior. It now requires
a conflict exactly where both sides replace a line, and the same set as before everywhere else.

**Test.** `two_replacements_of_one_line_of_a_prefix_file_conflict` in `crates/merge/tests/policies.rs`.
