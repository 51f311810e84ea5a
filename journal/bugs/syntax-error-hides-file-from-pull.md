# A syntax error hid a file from `pull`

Found by an independent test of pulled directories.

**Symptom.** With a typo in `prefixes("list.txt")`, `pull` reported that list.txt was removed. `--keep-local` then kept its
old text, and the next rollout undid a colleague's entry. 0.5.0 merged the file.

**Cause.** `pull` merges the files that the root uses, and looked for syntax errors only in the conflicting files.

**Fix.** If a conflicting file is not in the local policy, `find_invalid_file` checks every module, and `pull` names the one
with the error.

**Cost.** That error must be fixed before the `pull`.

**Test.** `a_syntax_error_in_the_use_of_a_file_is_no_removal_of_it` in `crates/metaroute/tests/cluster/checkouts/`.
