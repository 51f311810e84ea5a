# The summary hid slower paths without traffic

Found by an independent test of 0.5.0. It said "Latency changes on some paths, but not on average".

**Cause.** With demands the mean is weighted by traffic, and is 0 if no changed path has any.

**Fix.** The summary gives the direction, and says that the paths carry no traffic. It also no longer calls latency
unchanged if it is unknown on changed paths.

**Test.** In `crates/api/web/test/drafts.test.js`: "slower paths without traffic are called slower".
