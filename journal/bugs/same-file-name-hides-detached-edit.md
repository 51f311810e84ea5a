# A file with the same name hid an edit without effect

Found by an independent test of the merge. An edit of `customer/list.txt` merged with the removal of its last rule if the policy
also used `list.txt`.

**Cause.** The uses of files were counted by the last segment of their paths.

**Fix.** A path is resolved relative to its module, and counts for that file.

**Test.** `a_use_of_another_file_with_the_same_name_hides_no_detached_edit`.
