# `status` showed 0 routes when the leader had lost its workers

Noticed while fixing [reads at such a leader](cut-leader-reports-no-routes.md). The workers still hosted all routes.

**Cause.** With no serving worker in contact, the counts defaulted to 0.

**Fix.** They are then null if any worker is `unreachable`. Failing until the next leader answers, as reads do, was rejected: `status`
must answer even if the leadership cannot move.

**Cost.** With all machines off, the counts are null until the workers are marked as stopped.

**Tests.** `a_leader_that_is_cut_off_from_all_workers_reports_no_route_counts`. `a_read_does_not_wait_when_every_worker_is_dead`
now requires null before the marks, and 0 after them.
