# Neighbors outside the model

## Problem

Every router of a network ran the policy, so the gate judged only the routes that the inventory originates. Removing a customer's
prefix filter passed it, and so did `prohibited to 10.0.0.0/8`, because nobody announced such a prefix. A real neighbor can announce
anything, and import policy must be free to set any preference, which no strictly monotonic `extend` can.

## Options

1. **Originations at our router.** `receive` would turn each announcement into an origination. The engine would need several
   originations for each router and prefix, and a second evaluation for `send`. Paths, failures of a session and `diff` would need
   special cases. Not built.
2. **A generated first component (chosen).** The *stage* is 0 for an announcement, 1 inside and 2 once sent. It worsens on each
   session, so the present theorem covers any `receive` and `send`. The engine, the workers, the gate and the merge see an ordinary
   program. It costs one more component, and each external router has a table.

The price of option 2: an external router holds one route, so what we send for a prefix that it announces itself is only a candidate
in `explain`, and no change in `diff`.

## Rules without a direction

At first a plain `deny`, the terms of a `route_map` and `extend` covered only internal links. Adding `external` to a policy with three
customer filters, one of each form, then passed `check` without a warning, and all five routes of the customer were accepted. Applying
such a rule to every link would make `router` the external one on a sent route, unlike in `send`. So it is an error, which a later
release can still relax, and `deny extend` and `extend = TERMS` state the old meaning.

## Prefix limits

Whether a session exceeds its limit depends on its rows and on `receive`, and on no other route. So it is a derived link attribute,
which is computed before convergence. It is the only attribute that depends on the rules: a model must compute it again after any edit.
Only a router with more rows than a limit needs the reference evaluator, and on a worker that compiles the sources.

## `never`

One SAT query with symbolic link attributes would refute claims with links that the network lacks. Instead the rules are specialized
for each session, and sessions with equal residual conditions share a query. In the proof of monotonicity the ends of a path are
independent sets. That is too coarse here: `first == 7` would not contradict `first == 64501`. A query therefore has one optional
integer for each end, which must be a member of the path. Each counterexample is replayed on the reference evaluator.

Sessions with their own prefix filters share no query, so three general claims took 5.5 to 6.7 s of each verdict on the Internet workload.
After a proof, the prover now removes each prohibition that the proof does not need. A session that has all the remaining ones, the *core*,
needs no query. Versions share the other proofs by their content. The same claims then took 0.13 to 0.20 s, and 1.3 s the first time
(`benchmark_slice`, one slice of 136, five verdicts on a busy machine). The worker with that slice still compiles the sources.

## Cost

With 200 internal routers, 1,000 sessions, 950 prefix filters and 101,000 announcements, `simulate` takes 0.39 s of CPU and 110 MB.
Three `never` lines on every session add 0.83 s (one run each, with the test profile).
