# A refusal before the end of its proof had empty `properties`

Left open by [an earlier fix](unproved-policy-refused.md). If a proof outlasted the timeout by over 2 s, the verdict lacked
`properties.strictly_monotonic` and the other names that scripts rely on.

**Cause.** A rollout that is proved after its merge has no properties in the log.

**Fix.** Its verdict gives each as `unknown`, also if a restore refuses it. Waiting for the proof would break the command's deadline.

**Test.** `refusal_before_the_end_of_the_proof_has_unknown_properties`.
