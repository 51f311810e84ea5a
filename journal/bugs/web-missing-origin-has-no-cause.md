# A withdrawal at every router and a crashed origin were not named

Found by an independent test of 0.5.0. Routes said only that no live router originates the prefix.

**Cause.** The page matched only withdrawals that name a router, and an explanation listed only live origins.

**Fix.** It matches both forms, and an explanation has `crashed_origins`.

**Test.** In `crates/api/web/test/causes.test.js`: "a withdrawal at every router and a crashed origin are named".
