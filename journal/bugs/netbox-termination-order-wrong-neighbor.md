# A NetBox trunk joined the wrong routers

Found by an independent test of 0.5.0. `Rear 2,Rear 1` was paired in that order with `Rear 1,Rear 2`. The input was
built from NetBox's source, not exported from an instance.

**Cause.** Before 4.7 the order is arbitrary, but ports were sorted only on a side with several devices, and as plain
text.

**Fix.** Every side with fewer devices than ports is sorted, with numbers by value, and that is listed. Several circuits
opposite such a side are refused, because their names imply no order.

**Cost.** A cable that really crosses its ports needs an export of 4.7, or one row for each strand.

**Test.** `netbox_ports_of_an_old_export_are_paired_by_name` in `crates/import/tests/import/inventories.rs`.
