# An allow list in the selector of a union needed no match type

Found by an independent test of the clients and connectors. An unregistered /24 inside a listed /16 was routed.

**Cause.** The selector chooses which arm's filters apply, but did not count as a weight that a condition reads.

**Fix.** It counts as one. Stored versions still compile. A penalty that exceeds the `max` of a distance still does not
count as a filter: every penalty could.

**Test.** `file_in_the_selector_of_a_union_needs_a_match_type`.
