# A rejection was listed with a warning as its reason

Found by an independent test of 0.5.0. History and `/v1/refusals` gave only the warning that `hops` is unused.

**Cause.** The list keeps the first line of a reason, and warnings came before the error.

**Fix.** The reason has its errors first. Refusals that are already stored keep their text.

**Test.** In `crates/api/web/test/drafts.test.js`: "the reason of a rejection is its error, not a warning".
