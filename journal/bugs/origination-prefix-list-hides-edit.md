# A prefix list in `originate` hid an edit

**Found by** an independent test of 0.5.0. Release 0.4.0 has it too.

**Symptom.** A policy tagged routes with `originate if prefix in LIST then {no_export} else {}`. A new rule that denied the tag passed
the gate with "0 lost" and was deployed with the old routes. The recheck later dropped the routes that the gate had never seen.

**Cause.** A guard on a value that only originations set is decided for each class by evaluating `originate`. The class's signature
covered only the prefix lists of the guards, so every list and RPKI table of `originate` read as not matching. The class counted as
unaffected in verdicts, in the running network, and in `Model::list_affected_destinations`, which selects the prefixes of full diffs
and sweeps.

**Fix.** When a filter evaluates originations, the signatures also cover the lists that `originate` reads. The other two callers of
`originate`, for blocks and for changed originations, already had all lists.

**Cost.** One more lookup of each class in those lists, for such edits only.

**Test.** `edit_affects_a_tag_that_a_prefix_list_originates` in `crates/engine/tests/oracle/history.rs`.
