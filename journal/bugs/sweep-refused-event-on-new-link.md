# A sweep refused an event on a new link

Found by an independent test. `sweep --base-network --events` failed on an event that names a link which only the new
inventory has. The gate skips such an event in the base.

**Cause.** The command loaded both inventories with one function, for which every event had to fit.

**Fix.** The base skips the event, and the command prints the gate's warning. It has no cost.

**Test.** `base_of_a_sweep_skips_an_event_that_names_a_new_link` in `crates/metaroute/tests/what_if.rs`.
