# Contradictions and exceptions in the manual

An independent reading of the manual of 0.5.0 listed 19 contradictions and 20 stated exceptions. Each was compared with the
product and with the *brief*, the requirements that metaroute was built to. A sentence changed only where it was wrong or
incomplete. An exception stays only if the specification allows it or no fix is possible, and it gives no wrong answer under default
settings. Three were bugs: exceptions 4, 12 and 13.

*Ran* means on a build after 0.5.0, with at most 30 routers. *Code* means that the source was read. *Manual* means that only
the described behavior was compared with the specification.

## Contradictions

| | the two statements | decision and reason | checked |
|--:|---|---|---|
| 1 | Commands are at most 10 s late; one at the target size was 13 s late. | See [fault testing](../docs/internals/fault-testing.md). | |
| 2 | Every rejection names a culprit; a proof over its budget has no witness. | Both hold: the culprit is then the whole policy. The specification asks that such a proof rejects and says so. Added to `proofs.md`. | Ran a pigeonhole policy. |
| 3 | Each side of a partition converges; a side with only `stopped` or empty disks hosts no routes. | Fixed: see exception 4. | Ran. |
| 4 | Restarted routers resume the newest version; a skipped, isolated worker may not. | No fix is possible: it cannot learn that version. The specification asks for `is_version_confirmed: false` and exit status 1, which it gives. | Ran workers without controllers. |
| 5 | A verdict needs two controllers and one worker; it needs half of the workers if a controller is down. | The second is right: see exception 6. Added to the limits in `fault-testing.md`. The harness keeps its stricter check. | Ran with a controller down: a verdict with 2 of 4 workers, exit status 3 with 1. |
| 6 | No controller answers without a quorum, or refuses a valid token; a leaderless one accepts only the admin token. | The first was imprecise, and is corrected. Such a controller serves its own metrics and `/v1/leader` to the admin token. Commands and named tokens get 503, never 401. | Ran with two controllers down. |
| 7 | Version numbers are never reused and verdicts never removed; a restore does both. | Numbers are not reused while any disk has them. Discarding later verdicts is the purpose of a restore, so `changes.md` was wrong. | Ran: after version 2 was discarded, its verdict was unknown and the next version was 3. |
| 8 | Each refusal prints an override; none accepts a failed audit or an impossible comparison. | The first was too wide: it holds for findings. The specification requires the second. | Ran a refusal for loss; manual. |
| 9 | `export` replaces no differing file without `--force`; a second export does. | It replaces only its own unedited files. Added to `networks.md`. | Ran both cases. |
| 10 | Renaming a component is compatible; it starts a new BIRD generation. | Both hold: the export is stricter than the proof, and says so. That costs a second pass, and is safe. Both pages now say it. | Ran. |
| 11 | To go back after an upgrade, take a backup; copy every data directory. | The second is right, because old releases cannot open the workers' new databases. The changelog of 0.5.0 was wrong; the newest entry agrees with the runbook. | Manual. |
| 12 | Undeclared columns are ignored; the gate, sweeps and export read some. | `networks.md` was wrong: they change no route, but the specification has the gate read them. | Ran with an undeclared `bandwidth_mbps`; code. |
| 13 | `import` makes every node a router and detects formats by content; it omits NetBox devices and reads Rocketfuel's file names. | `import.md` was too wide. A PDU is no router, and two Rocketfuel formats have one syntax. | Manual. |
| 14 | `max utilization` without capacities is an error; a stored one only warns. | A new one is an error. A stored one refuses the removal of the capacities, and is undecided after an override. Added to `assertions.md`. | Ran all three. |
| 15 | CSV reports escape `+`, `-` and `@`, but cells can start with `=`. | The product escapes `=` too. `simulation.md` omitted it. | Code: `escape_formula`. |
| 16 | Equal state IDs mean one state; the ID has only the version and epoch. | It also has a hash of the workers and their sessions. `running-network.md` omitted that. | Ran: killing workers changed only the hash. |
| 17 | The README cites times for a failed worker under load; those runs lost no single machine. | See [fault testing](../docs/internals/fault-testing.md). | |
| 18 | Changes work with one controller down; only with half of the workers. | `web.md` lacked the condition. | As 5. |
| 19 | A node is unreachable after 4 s; a worker after 5 s. | Both hold: the leader gives a worker the greater of 5 s and `failure_timeout_ms`. The runbook omitted that. | Code: `SILENCE_TIMEOUT`. |

## Exceptions

| | the exception | decision and reason | checked |
|--:|---|---|---|
| 1 | A safe policy is rejected if its proof exceeds the budget or needs a richer invariant. Other properties may be `unknown`. Verdicts have no properties of sub-expressions. | Kept. The specification allows a budget and `unknown`, and asks only `check` for a derivation. No unsafe policy passes. Accepting on an invariant was a later requirement. | Ran a proof over budget, and one with an invariant. |
| 2 | The search for a counterexample stops after 10 s. A timeout of the plain protocol proves nothing. | Kept. The verdict does not depend on either, and the output says what was found. A rejected policy need not oscillate. | Ran two searches; manual. |
| 3 | A worker that is marked as stopped but only cut off, or that restarts without a quorum, forwards by an old version. | Kept. No message can reach it. The first needs a false statement by the operator; the second is reported as unconfirmed. | Ran the second; manual. |
| 4 | A side whose workers all have `stopped` or empty disks hosts no routes. A worker drops its routes if it cannot acknowledge or store a version. | [Fixed](bugs/stopped-workers-never-converge.md) for `stopped` disks: the specification says that a worker that starts with no quorum still converges, as unconfirmed. The rest is kept: empty disks have no policy to run, and a worker that kept its routes would mix versions. | Ran before the fix: no routes 90 s after SIGTERM and a start without controllers. After SIGKILL they converged. |
| 5 | One unreachable or full worker blocks rollouts, and a `committed` rollout delays later ones. | Kept. The specification forbids a half-applied rollout, and allows a delay or refusal. | Ran: refused with a paused worker, deployed after `mark-stopped`. |
| 6 | With a controller down, a confirmation needs half of the workers, and a restarting controller may wait for the third. | Kept. Otherwise one old disk and the absent controller could form a quorum that lacks a confirmed write: see [the restart gate](restart-gate.md). The answer is exit status 3. | As contradiction 5. |
| 7 | A restore discards later writes. With all disks lost, it needs `--last-version`. Backups lack credentials. | Kept. The specification covers the loss of one machine. After the loss of all, nothing records the later numbers. | As contradiction 7. |
| 8 | Routes may be wrong until a recheck; rechecks and audits use samples. | Kept. These are extra defenses against unknown bugs, not permission for a wrong route. Every changed route is audited, and any `mismatch` is a bug. | Manual. |
| 9 | `routes` may omit a returning worker, and fails if the state changes. `audit --partial` and `--node` pass on a part. | Kept. The answer is a stable state whose routes are still in use. The specification defines both flags so. | Ran without two workers: `audit` exits with 1, and with either flag 0. Manual for `routes`. |
| 10 | A timeout leaves the outcome unknown. `diff` and `sweep` have no default deadline. An interrupted `inject` keeps its phases. | Kept. The specification has exit status 3 and request IDs for this, and makes events durable in order. A sweep's length depends on its input. | Ran a `verify` that exits with 3; manual. |
| 11 | Cut-off workers miss revocations. Certificates do not expire. Loopback is plain HTTP. | Kept. The specification requires reads with no controller, and workers serve only reads. It asks nothing of certificates; the runbook replaces them. | Manual. |
| 12 | Version 1 has no author. A change of over 500,000 lines is searched in part for what it undoes. Edits of two definitions merge. A batch's `phases` describe its last version. | [Fixed](bugs/stale-file-undoes-part-of-large-change.md) for large changes: the history also kept only a part, so a later stale file undid the rest with no warning. The others are kept: no copy predates version 1, such a merge has exactly both edits, and `phases` must describe the running network. | Ran: a filter deployed with 510,000 prefixes was undone; with 1,000 that was refused. Manual for the others. |
| 13 | Taking packets from a default route only warns. A printed override widens beyond 8 prefixes. Standing exceptions cover new routers. `simulate` fails on findings only with `--gate`. | [Fixed](bugs/printed-override-covers-all-addresses.md) for the override, which must be narrow: for 9 prefixes it was `to 0.0.0.0/0 ge 16 le 24`. The first was [fixed](bugs/hijack-under-default-route-passes.md) as far as the specification asks: declared traffic, or a /8. The others are kept: a selector matches in either version, and the report starts with the decision. | Ran, except standing exceptions. |
| 14 | Assertions may be undecided, or only warn with no base or no matching prefix. | Kept. They are never shown as holding, and the gate judges the change that removes what they name. | Ran `only-change` and `max utilization`. |
| 15 | Diffs count only next hops at live routers, and sample causes. `explain` sees 500 stops. Overloads drop nothing. Sweeps omit removed prefixes. | Kept. The specification defines the counts and delivery so. Estimates are marked, and the gate refuses a removed router or prefix as a loss. | Ran a removal of prefixes; manual. |
| 16 | BIRD loses packets while it converges, and a mix of versions has routes of neither. An incompatible export to an empty directory exchanges no routes with the installed one. | Kept. Real routers cannot switch at one instant, and an empty directory has no record of them. The specification's promises are about the simulated network. | Manual. |
| 17 | Runs at the target size omitted some faults. | See [fault testing](../docs/internals/fault-testing.md). | |
| 18 | The first large rollout or `verify --sweep` can exceed the default timeout. | See [fault testing](../docs/internals/fault-testing.md). | |
| 19 | Upgrades need a full stop and are one-way. Old releases could merge wrongly, and kept no inventories. | Kept. The specification asks for no rolling upgrade, and data that was never stored cannot be recovered. | Manual. |
| 20 | No multipath, aggregation or route reflection. Web drafts over 5 MB do not survive a reload. `import` guesses port roles and coordinates. | Kept. The specification selects one route. The page [warns](bugs/web-drafts-are-lost-silently.md) before a draft is lost. The input lacks what `import` guesses, and `assumptions.csv` lists the results. | Code for coordinates; manual. |
