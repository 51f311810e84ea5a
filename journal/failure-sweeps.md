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
