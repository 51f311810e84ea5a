# A lookup with the editor's policy changed after a reload

Found by an independent test of 0.5.0. It then described the running network. Also, routes lost to an isolation were
counted as "Prohibited".

**Cause.** The choice of the policy was not in the URL. `prohibited_count` counts every pair without a route, whatever
the cause.

**Fix.** The URL has `policy=draft`, and the total is labeled "Without a route".

**Test.** In `crates/api/web/test/causes.test.js`: "a lookup with the draft gives the same answer after a reload";
"routes that a failure removed are not counted as prohibited".
