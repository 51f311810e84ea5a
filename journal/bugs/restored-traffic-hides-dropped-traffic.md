# Restored traffic hid the traffic that a failure drops

Found by an independent check of [an earlier fix](sweep-calls-dropped-traffic-better.md); no release has it. A change removed
a filter on 100 Mbit/s, and the backup path of another 50 Mbit/s. The sweep reported that the link failure drops nothing.

**Cause.** That fix compared each version's total of dropped traffic, so one prefix offset another.

**Fix.** It compares each flow from a router to a group of prefixes with the same flow in the other version.

**Limit.** A demand whose longest match differs between two inventories is not paired, and counts as it did in 0.5.0.

**Cost.** A lookup for each flow of a comparison, and for each flow that a failure drops. Not measured.

**Test.** `restored_traffic_does_not_offset_other_traffic_that_a_failure_drops` in `crates/metaroute/tests/failures.rs`.
