# A comma in a port's label added a link

Found by an independent test of 0.5.0. `et-0/0/0 (slot 0, port 0)` gave two parallel links.

**Cause.** The cell was split at every comma. Likewise, `back` in a label made a front port a rear one.

**Fix.** Commas inside parentheses do not separate ports, and a port named `front` is a front.

**Cost.** None.

**Test.** `netbox_labels_do_not_change_the_wiring` in `crates/import/tests/import/inventories.rs`.
