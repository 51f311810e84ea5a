# A canary hid a misspelled name

**Found by** an independent test of the core.

**Symptom.** A `canary` whose policy had `deny neighbor.name == "typo"` passed the gate with no warning. A `rollout` of it was refused.

**Cause.** `mix_version` dropped the list of the symbols that the canary quotes, from which the gate finds unknown names.

**Fix.** The mixed policy has the quoted symbols of every version.

**Cost.** None.

**Test.** `unknown_name_of_a_canary_is_reported` in `crates/analysis/tests/analysis/canary.rs`.
