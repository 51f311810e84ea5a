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

Each prefix was first compared with itself. If a change removed a longer prefix with two origins, and one of them owned the
covering prefix, the packets lost their redundancy with only a `loss` finding. A removed prefix is now swept too: in the base by
its own routes, and in the change by its longest match. The property test's model follows every address.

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

## A failure in each lane

Counting showed that the engine's cost was not the withdrawal of subtrees. A changed router had 5.5 changed lanes of 32. The
classes of a block have nearby origins, but the first two or three links from each origin are its own, and each of those carries
the routes of all 6,000 routers in one lane.

| option | result |
|---|---|
| One class in all lanes, with 32 of its failures | Rejected by estimate for whole sweeps: about 3.5 visits of each (class, router), where blocks needed 2.7. |
| Skip the failures that lose nothing | Only 34 of 17,406 links lose routes. But a policy that is not isotonic can lose a route far from the failure, and loads need every failure. |
| **Close an arc in some lanes only, and give each lane its own failure** | Chosen. The paths of 128 sample routers estimate the routers behind each link. Large failures with disjoint lanes and common samples share a convergence. |
| Converge those in the phases of a run from empty tables | No gain: 41 and 43 times the audit's samples. |
| **Continue a pair from the state without its larger link** | Chosen. Only lanes that then use the second link run. |

The engine therefore records the changed selections of all failures of a block, and they are judged afterwards. This was the
first design above; it now also records which parallel links rank equal. Flows are indexed by the routers that they visit, and
assertions [run in lanes](assertions-in-lanes.md) on the changed paths.

One run each on 8 cores of a shared 32-core EPYC with AVX-512, with only the engine and the analysis fully optimized. The earlier
figures above are from another machine.

| sweep | wall time | CPU time | the baseline at that time |
|---|--:|--:|--:|
| all links | 20.4 s | 155 s | 2.6 s |
| with 100 assertions | 31.5 s | 235 s | 2.6 s |
| with 1,000,000 demands | 27.5 s | 192 s | 2.6 s |
| the 58,311 pairs | 140 s | 1,045 s | 1.6 s |

The protocol still takes 58% of the first. On two small networks, the reports of all single failures and of 8,778 pairs, with
loads and six assertions, equal those of the previous engine.

## Exact loads in a verdict

`verify --sweep` compared loads only under the failures that reroute the edited traffic differently. That missed an overload: the
edit moves traffic onto a link, and an unrelated failure moves more onto it. The shortcut is exact only if the edit changes no load
of the intact network, and is now limited to that case.

No cheap bound was found for the other case. The traffic that a failure moves is bounded by the load of the failed link only under
an isotonic policy, and the failures that such a bound excludes are the cheap ones. So each worker sweeps its destinations once and
keeps the loads under each failure. For a later base it sweeps only the prefixes that differ, and corrects them.

Sending all those loads would cost more than the rest of the verdict. Each slice therefore sweeps the edit's prefixes itself, and
sends only the links on which the versions differ. The report of a comparison is defined over those links, so it equals that of
`sweep --base`. With 1,000,000 demands and 8 workers, the first verdict that moved traffic took 39 s, and the next three 2.3 to 2.8 s.

A comparison also subtracted the two sums of overload. Relief on one link then hid a new overload on another.

## A fully optimized build

On 8 cores of the same shared machine, where the baseline took 1.8 to 1.9 s:

| | time |
|---|--:|
| all links, before the rounds | 46.7 s |
| all links, two runs | 17.9 and 19.1 s |
| with 1,000,000 demands | 24.3 s |
| `verify --sweep` of five edits, 8 workers | 0.12 to 0.42 s |
| with those demands: an edit that moves no traffic; the first that does; three later ones | 0.22 s; 35.6 s; 1.2 to 1.5 s |
