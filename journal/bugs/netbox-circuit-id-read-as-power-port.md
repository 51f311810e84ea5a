# The circuit `PS-1234` counted as a power port

Found by an independent test of 0.5.0. Its link was omitted.

**Cause.** The words for power and console ports were also searched in circuit ids.

**Fix.** Only the ports of devices and the cable type count.

**Cost.** None.

**Test.** `netbox_circuits_of_any_id_and_strand_count_are_links` in `crates/import/tests/import/inventories.rs`.
