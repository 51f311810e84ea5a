# `isolate` and `canary` skipped another spelling of a value

Found by an independent test of the clients and connectors. `isolate tier=core` left out a router whose cell was `Core`.

**Cause.** Events compared the text of cells.

**Fix.** Letter case and `1.0` for `1` no longer matter, except in names. Using the declared type, as selectors of
assertions do, would let a rollout change a partition in force. If the policy declares the column as a symbol, a new
event that would select an unlisted spelling is refused.

**Test.** `isolate_selects_every_spelling_of_a_value`.
