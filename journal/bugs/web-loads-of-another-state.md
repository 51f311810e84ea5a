# The loads of another state stayed on the page

Found by an independent test of 0.5.0. After a worker stalled, the page showed "converged" and 1.3% for a link at
136.6%.

**Cause.** `/v1/loads` waits for convergence, so it can answer for a later state. The page stored the answer under the
state in which it had asked, and kept it when that state returned. It also showed old loads while it waited.

**Fix.** The answer has `Metaroute-State-Id`, and the status has `state_id`. The page shows loads only while they are
equal. Otherwise the header says `loads unknown`, and is not green. Comparing the status before and after the request
would miss a flap between two polls.

**Cost.** After a change the page has no loads for one request, and for its pause of up to 30 s.

**Test.** In `crates/api/web/test/causes.test.js`: "loads are shown only for the state that they were computed in".
