# `cluster up` exited with 0 before the network had converged

Found by an independent test of 0.5.0, after a restore. Reproduced in 5 of 5 restores on 240 routers.

**Cause.** The command waited only until each node was `up`. A worker is `up` once it has stored the manifest, before it has routes.
The restore plays no part.

**Fix.** It also waits until the network has converged. If some worker is not `up`, such as one on another machine, stable routes
on the others suffice.

**Cost.** The command takes one convergence longer, within the same `--timeout`. After a timeout it exits with 3, and the nodes keep running.

**Test.** `start_after_a_restore_returns_once_the_network_has_converged`.

## Workers that already ran

An independent check of that fix repeated `cluster up` after a timeout. It exited with 0 while every worker was `recovering`, because
it waited only for its own processes. It now also waits for a running worker of its directory, unless that is paused or unreachable.
The test is `repeated_start_waits_for_the_workers_of_the_first`.
