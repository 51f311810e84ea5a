# Journal

Each entry records one design decision: the problem, the options with their measurements, and the wrong guesses. An entry describes the product
as it was then; [the manual](../README.md#documentation) describes it now. [bugs/](bugs) has the entries on single bugs, each named after its symptom.

## The language and the prover

- [The policy language: one grammar, one flat program](policy-language.md)
- [The core IR, indexed rules and large sets](core-ir.md)
- [The prover: bit-blasting with order lemmas](prover.md)
- [Proving policies of 50,000 rules](large-proofs.md)
- [A proof that does not depend on unrelated rules](abstraction.md)
- [Reading registry files](registry-files.md)
- [The notation of BGP](bgp-notation.md)
- [Local preference without a hidden component in the policy](hierarchy.md)
- [Neighbors outside the model](external-routers.md)
- [What a `never` assertion costs](never.md)

## The compiler

- [Reuse in the compiler and the prover](compiler-cache.md)
- [A compiler whose work follows the edit](incremental-compiler.md)
- [Compiling each edit once](compiled-policy.md)
- [What an edit costs a worker](edit-cost.md)
- [One difference of two programs, and data as tables](program-difference.md)
- [Versions as trees of shared chunks](shared-chunks.md)

## The kernel

- [The vector kernel](kernel.md)
- [The order in which routers advertise](schedule.md)
- [Links with rules of their own](stepped-edges.md)
- [Routes with AS paths and communities](wide-routes.md)
- [Classes that need no run of their own](exception-classes.md)
- [Repair from the difference between two models](repair.md)
- [Ties of parallel links are part of a table](ties-in-tables.md)
- [Repair in place](repair-in-place.md)
- [What a burst costs the workers of one machine](worker-cost.md)
- [Memory](memory.md)
- [Testing the engine against an oracle](engine-oracle-tests.md)
- [The plain protocol, and the proof of an oscillation](plain-protocol.md)

## Multipath, aggregates and iBGP

- [Multipath extends the ties of a table](multipath.md)
- [An aggregate is a derived attribute of the model](dependent-prefixes.md)
- [iBGP over an IGP](overlay.md)

## Comparing two states

- [Judging packets, and comparing two states](packets.md)
- [One outcome for each packet](packet-outcomes.md)
- [A comparison costs what changed](comparison-cost.md)
- [The cost of reports, traffic and latency](report-cost.md)
- [Reports that follow the change](report-zones.md)
- [The cost of a diff](diff-summary.md)
- [Assertions in lanes](assertions-in-lanes.md)
- [The states that the gate compares](gate-states.md)
- [Changes that exempt themselves, and repairs that look like hijacks](self-exemption.md)
- [The warning for a new rule that matches no link](rules-that-match-no-link.md)
- [One matcher of parallel links](parallel-link-identity.md)

## Failure sweeps

- [Comparing sweeps, and `survives`](failure-sweeps.md)
- [Keeping assertions and sweeps out of a verdict's way](assertions-and-sweep-slices.md)
- [Judging only the failures whose effect differs](equal-failure-effects.md)
- [The worst of any two failures](two-failures.md)
- [Sweeps under iBGP](sweeps-under-ibgp.md)

## Verdicts on a cluster

- [The path of a verdict on a cluster](verdict-path.md)
- [The stages of a verdict](verdict-stages.md)
- [The cost of a verdict in a burst](verdict-cost.md)
- [The critical path of a verdict and of a burst](burst-critical-path.md)
- [What an edit on an old base costs the controllers](old-base-cost.md)
- [Spreading and repeating the slices of a verdict](spread-and-repeat.md)
- [Slices when a few neighbors announce everything](slices-of-a-full-table.md)
- [Large transfers, and long jobs](transfers-and-overtaking.md)
- [The client reads only the changed files](client-file-index.md)
- [Checking the running network against empty tables](recheck.md)
- [Verdicts beside a feed of events](verdicts-beside-events.md)
- [The cost of one epoch of a feed](epochs-of-a-feed.md)

## Concurrent edits and review

- [Merging concurrent edits](merging-edits.md)
- [One base, and one check of a merge on the compiled policies](semantic-merge-check.md)
- [The base of a pulled directory is recorded](recorded-base.md)
- [Chains of random edits](version-chains.md)
- [Change requests and approval](change-requests.md)
- [Storing the verdicts of dry runs](stored-verdicts.md)

## Rollouts

- [The leader's state machine](leader.md)
- [Deploying queued edits together](rollout-batches.md)
- [Rollouts beside a feed of events](rollouts-beside-events.md)
- [Events as a snapshot and batches](event-snapshots.md)
- [Model-checking the production leader](rollout-model-check.md)
- [Large commands in the log](large-commands.md)
- [The first version, and workers without sources](first-version.md)
- [A controller's memory](controller-memory.md)
- [Finding the leader, and leaving a paused one](client-failover.md)

## The running network

- [How workers replicate state and agree on quiescence](worker-protocol.md)
- [Paths between workers](path-vector.md)
- [Paths, bad news and quiescence](loop-freedom.md)
- [Placement and standby workers](placement.md)
- [Planes](planes.md)
- [Reconvergence under load](reconvergence.md)
- [Supplying the cores of the running network](supplying-the-cores.md)
- [Recovery as a repair](shard-repair.md)
- [Small repairs in a plane](small-repairs.md)
- [A returning worker keeps its routes](retained-routes.md)
- [Automatic replacement of workers](automatic-replacement.md)

## Storage and restores

- [A controller that may have lost data](restart-gate.md)
- [Several old disks, and backups](old-disks-and-backups.md)
- [A restore founds a new history](restore-founds-a-history.md)
- [Invariants and compatible versions](invariants-and-compatibility.md)
- [What the cluster assumes of its libraries](library-assumptions.md)

## Files, real routers and the web page

- [Loading and storing a network](network-loading.md)
- [Reading files that could mean two things](ambiguous-files.md)
- [The origin column of a prefix table is named, not guessed](origin-column.md)
- [Expressing a policy exactly in BIRD](bird-export.md)
- [Changing exported routers without an outage](bird-generations.md)
- [Edits that real routers got wrong](bird-edits.md)
- [Importing FRR configurations](frr-import.md)
- [Rules that read selected routes, on FRR and BIRD](route-rules-on-routers.md)
- [The web page](web-page.md)
- [Contradictions and exceptions in the manual](contradictions-and-exceptions.md)

## Runs at full size, and fault tests

- [Where the time goes at the whole target, on separate machines](whole-target-runs.md)
- [The whole target on hundreds of machines](many-workers.md)
- [Scaling out](scale.md)
- [The fault test of the target size on one machine](target-size-on-one-machine.md)
- [Recovery on many machines](recovery-on-many-machines.md)
- [Checking a history of real processes](fault-harness.md)
- [Four fault checks were weaker than their promises](weak-fault-checks.md)
- [Speed and memory after the fixes that followed 0.5.0](conformance-after-fixes.md)
