# Comparing sweeps, and `survives`

A change that left a customer single-homed deployed with no lost route. A sweep listed thousands of failures before and after
it, so the new one could not be found.

## Options

**Subtracting two reports** was rejected without a trial. A failure that loses one set of routes in the base and another set
of the same size in the change would show no difference, and neither sweep could skip the prefixes that an edit leaves alone.

**Collecting each failure's changes, then judging them** was the earlier design for packets and `only-change`. It holds the
changes of all failures at once, and the weights are gone by the time traffic must be divided among parallel links.

**Chosen: both versions in step.** `FailureSweeper` keeps the weights of one batch resident. A failure is applied to the change
and to the base, judged pair by pair, and undone. The routers whose path changes are found for 32 classes at a time.

Two cases are easy to miss. The engine's own change list omits a router whose weight and next hop stay while a later hop
changes. And a failed member of a bundle that no route selects changes no route, but moves load. `list_path_changes` covers both.

Loads are sparse differences from the intact network. They are not incremental in a comparison: a slice cannot know which
failures matter in the others, and overload depends on the total.

## `survives`

A violation is a (prefix, router) pair, not a pair and a failure. Otherwise, replacing a single-homed customer's only link
would count as a new violation. Each side then needs only its own failures, and the base is swept only for batches in which
the change has a violation.

## Canaries

A mixed model in the engine would have needed a second policy in the reference evaluator, the plain protocol and the diff's
causes too. `Policy::mix_version` instead builds one program that branches on `router.name`, which all of them already run.

## A wrong shortcut

The first `survives` skipped every prefix that the change cannot affect. `assertions set` compares the newest version with
itself, and so reported that a violated `survives` held. An unchanged version is now swept whole.

## Measurements

One run each on an AMD EPYC with AVX2, with 6,000 routers, 17,406 links and the 2,700-rule policy. The last two rows ran at the
same time on separate cores.

| sweep | cores | wall time | CPU time |
|---|---|---|---|
| all links | 8 | 38 s | 287 s |
| all links, with 1,000,000 random demands | 8 | 64 s | 481 s |
| the 58,311 pairs of the 342 links between regions | 24 | stopped at 100 s | over 2,650 s |

One SIMD kernel, presumably the protocol, takes 68% of the first. A large gain therefore needs less repair for each failure:
the whole subtree is withdrawn and selected again, even where its next hops stay. Pairs could also continue from the state
under their first link. Neither has been tried.

`verify --sweep` of a new origin filter first exceeded its 90 s timeout. The rule has `not prefix in LIST`, so it seemed to
affect every other prefix. Its `route.hops == 0` holds only for a route that the sender originates, which
`list_affected_destinations` now uses. That case has not been timed again at this size.
