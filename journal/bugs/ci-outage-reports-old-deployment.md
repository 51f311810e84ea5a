# A CI job that started in an outage reported an old deployment

Found by an independent test of the clients and connectors. A branch was reset to a good commit, and the controllers
returned 100 s after its job started. The job exited with 0 and "deployed as version 2", while the bad version 3 stayed.

**Cause.** `verdict` exits with 3 for a pending rollout and for an unreachable cluster. If `status` then did not list
the request ID, `deploy/ci/roll-out` took it for unused and joined the old attempt.

**Fix.** Only status 2 means an unused ID. Otherwise the script asks once more, and then exits with the error.

**Test.** `job_whose_first_query_fails_does_not_report_an_earlier_deployment`, which got version 2 without the fix.
