# The page of a partitioned controller said that no change is possible

Found by an independent test of the clients and connectors.

**Symptom.** The page said so, and linked to no other controller, while the other two deployed a version.

**Cause.** It took two unreachable controllers for a lost majority. A controller cannot distinguish that from its own partition.

**Fix.** The page names both possibilities, and links to the others. It also saves their addresses as soon as the status
arrives, because a partition can interrupt the rest of its first refresh.

**Test.** "without a quorum or the serving controller, ..." in `crates/api/web/test/incidents.test.js`. It required the absence of
links, which was this bug. It now requires exactly the two links.
