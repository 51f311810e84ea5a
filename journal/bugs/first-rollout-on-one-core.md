# The first rollout of a large BGP policy on one core for each node

On 96 machines of one core, [release 0.5.0](../fault-harness.md#release-050) refused the first rollout of a 60 MB BGP policy at the default timeout
of 90 s, and the command returned after 103 s. A retry took 68 s. The refusal broke no promise. The 13 s did: a command may be 10 s late.

One run each repeated it on a machine of 32 cores, with 20,000 routers, 350,000 prefixes, a policy of 59 MB, 28 workers and default settings.
`taskset` pinned each controller to a core of its own.

| workers on each core | outcome |
|---|---|
| 1 | `deployed` after 76 s |
| 4, to force the timeout | `refused` after 93.7 s, naming the missing acknowledgments. No version was committed, and every node was still `up`. |

So slow machines still need a longer `--timeout` for this one rollout, as `docs/performance.md` says. That probably includes the 96, whose
packets cost far more; they were not available again. No promise bounds the duration of a rollout, and the answer at the timeout was true and on time.
It is a limit of speed, so nothing was changed and no test was added.

The cause of the 13 s was never isolated. Since then, [all requests of a command share its timeout](timeout-restarts-for-each-request.md).
