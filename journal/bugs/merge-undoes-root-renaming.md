# A merge undid the renaming of the root file

Found by an independent test of the web page of 0.5.0. An edit of an older version gave the root file its old name
again.

**Cause.** The result always had the local name.

**Fix.** `merge_policies` keeps the deployed name unless the local side renamed the file too. Two different names are no
conflict, because a file may be submitted under any name.

**Test.** `a_merge_keeps_either_renaming_of_the_root_file` in `crates/merge/tests/policies.rs`.
