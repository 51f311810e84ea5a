# A passed verdict outlived its assertions and overrides

Found by an independent test of 0.5.0. "passed" stayed after new assertions were stored, and after its override was
unchecked.

**Cause.** The page compared only the version and the events.

**Fix.** A submission also records its overrides and the stored assertions, which it reads just before the request. A
verdict in History is not compared with the assertions.

**Cost.** Each tab reads the stored assertions every second.

**Test.** In `crates/api/web/test/drafts.test.js`: "a verdict is withdrawn when its overrides change"; "a verdict is
withdrawn when the stored assertions change".
