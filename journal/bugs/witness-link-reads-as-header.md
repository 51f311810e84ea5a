# The link of a counterexample read as a header

Found by an independent test of 0.5.0. `check --counterexample` exited with 2, or wrote a network with no link.

**Cause.** The two routers were named `router` and `neighbor`, so their row in `links.csv` looked like a second header.

**Fix.** They are named `witness-router` and `witness-neighbor`.

**Test.** `witness_link_has_the_attributes_of_the_witness`. Every counterexample in the tests must now have a link.
