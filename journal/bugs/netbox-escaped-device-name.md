# A device named `AT&T-pe1` refused the import

Found by an independent test of 0.5.0. The device table had `AT&amp;T-pe1`.

**Cause.** That column is HTML, and was read as plain text.

**Fix.** Its entities are decoded.

**Cost.** None.

**Test.** `netbox_device_names_are_html` in `crates/import/tests/import/inventories.rs`.
