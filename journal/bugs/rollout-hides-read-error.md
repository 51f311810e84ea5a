# `rollout` hid why a file could not be read

Found by an independent test of 0.5.0.

**Symptom.** For a prefix file over the size limit or an invalid RPKI export, `verify` and `rollout` said that the file "was
not submitted with the policy".

**Cause.** A request does not carry the read errors of its policy.

**Fix.** If a file cannot be loaded, the client compiles the policy itself and reports the error of `check`. The same
applies to the policies of an events file.

**Test.** `a_file_that_cannot_be_loaded_has_the_error_of_check` in `crates/metaroute/tests/cluster/checkouts/bases.rs`.
