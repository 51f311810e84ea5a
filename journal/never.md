# What a `never` assertion costs

## The problem

A `never receive` line that no single `deny` decided took 4 to 6 CPU seconds on `internet_workload.py --scale 0.015`. At the full size (12,000
neighbors, 530,000 RPKI entries) one such line did not finish in 300 s. The lines are part of the gate, and the rest of such a verdict takes about 20 ms.

The limit for a small edit is the proof of the sessions that it touches, about 0.3 ms each.

## Causes

| cause | change |
|---|---|
| Each session's circuit had one class for each origin of the RPKI export, though its prefix list has 40 entries. | The solver sees no list. The search takes the smallest list that the condition requires, enumerates the classes within it, and solves what remains for each. |
| Two tests of one export were independent bits, so even `never receive rpki_invalid(...)` needed the table. | The search first tries every result of those tests. Such a proof also survives a refresh. |
| Only proofs were remembered, and each failure built and simplified a counterexample. | Failures are remembered too. Only the session that a report shows gets a counterexample. |
| A new community changed the key of every proof. | Keys have the texts of their symbols. |
| Each verdict built the query of every session, and for a failing line of the base too. | A structural comparison of the two programs gives the sessions whose rules can differ. The others keep their results. |

The first four are step 1, and the last is step 2.

## Measurements

`benchmark_slice` with the first slice, which has the claims: milliseconds of its comparison stage. They are wall time on one thread, at a load average
of 130 to 190 on 32 cores, so about twice the CPU time. Each cell is one run: the first verdict; an edit of one prefix list; a refresh of the export.

| line | size | before | step 1 | step 2 |
|---|---|---|---|---|
| fails on peers and providers | 0.015 | 8,765; 1,353; 10,351 | 155; 40; 44 | |
| holds by each customer's prefix list | 0.015 | 5,402; 246; 5,549 | 36; 9; 18 | |
| holds by the test of the export | 0.015 | 8,540; 72; 6,275 | 40; 2; 2 | |
| holds by the test of the export | full | over 300,000 | 668; 124; 116 | 453; 81; 57 |
| holds by each customer's prefix list | full | | 1,172; 435; 511 | 1,835; 336; 84 |
| fails on peers and providers | full | | 2,180; 549; 520 | 2,294; 108; 146 |
| fails on every session | full | | 6,780; 669; 800 | 7,814; 87; 590 |
| seven that one `deny` decides | full | 1,508; 240; 175 | 846; 240; 177 | 563; 109; 86 |
| none | full | 2,645; 1; 1 | | 897; 1; 5 |

The 336 is noise: the model of that verdict also took 118 ms instead of 20, and the next small edits took 105 to 174.

The whole command `simulate --threads 1` at the size 0.015 with the first line, three times each and alternately, in CPU seconds: 4.38, 4.81 and 4.50
before, 0.14, 0.14 and 0.14 after, and 0.10 to 0.12 without the line. Both find the same 139 sessions.

## What remains

A small edit still costs a second incremental compilation, of the policy with the claims as further rules, and a walk over both programs. The
profile of step 2 has 2% in the comparison and no proof among its first 40 entries. The worker that has the first slice also needs the sources, which
no other part of a verdict does. Both would end if the leader compiled the claims with the policy, and sent them as a part of the compiled form.

I first meant to take the changed sessions from the engine's difference of two models. It skips sessions that are down or closed, which `never` counts, and
treats an edited list as a change of prefixes and not of links.
