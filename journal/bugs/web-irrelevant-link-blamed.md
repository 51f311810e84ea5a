# A prohibited route was blamed on an irrelevant link

Found by an independent test of 0.5.0. The page said "unreachable" for a prefix that a rule denies on every path.

**Cause.** Any stop at a link that is down counted as the cause. A test in `incidents.test.js` expected exactly that,
and now has one lookup of each kind.

**Fix.** An explanation has `path_without_failures`. The page says "unreachable" only if there is one, and blames only
links on it. Preferring any rule to any link would be wrong too: a peer's export rule would hide a failed provider link.

**Cost.** While anything is down, explaining a missing route also routes that one prefix with the reference evaluator.

**Test.** In `crates/api/web/test/causes.test.js`: "a failure is the cause only if the route would exist without it".
