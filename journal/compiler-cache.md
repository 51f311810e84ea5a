# Reuse in the compiler and the prover

## Problem

Every node compiled a whole policy for each edit, and the leader derived every property of every sub-expression. For the
BGP workload (3,000 rules, 14 MB in 1,850 files) that was 150 ms and 350 ms, against 200 ms for the whole verdict.
Only 0.5 MB of those files are rules. Hashing the rest takes about 2 ms, which is the roofline of a cold lookup.

## What was built

Milliseconds from `cargo bench -p metaroute-prover --bench check` on an idle AMD EPYC with 32 cores: medians of three
alternating runs. The worst run was within 15% of each, except for the cold VRP compile (157 ms), the BGP edit's compile
(13 ms) and the old 31 MB proof (23 ms). The cache, the parallel parser and the smaller changes in the checker were added together, and not measured one
by one. An RPKI refresh costs the cold compile of its export.

| policy | compile, before | cold | after an edit | proof, before | after an edit | after a comment | cold load |
|---|---|---|---|---|---|---|---|
| BGP as one `lex`, 1,850 files | 114 | 64 | 11 | 306 | 2.5 | 1.0 | 27 |
| one file of 31 MB | 412 | 418 | 100 | 20 | 3.8 | 4.1 | 10 |
| 50,000 rules in 10,000 files, with parameters | 403 | 215 | 170 | 400 | 61 | 16 | 19 |
| 800,000 IPv4 VRPs | 219 | 119 | 0.02 | 0 | 0 | 0 | 92 |

50,000 rules in the `else if` chains of one file gain least, because that file is parsed again: 296 ms before and 246 ms
after, on a loaded machine.

- A cache by file or by definition does nothing for one huge file, whose one definition is most of it. Its bytes are
  prefixes, so the parser looks up the text from a list's first prefix to the next `]`.
- Most of the proof's time went to the isotonicity of one sub-expression, which a verdict does not report.
- A proof that treats list membership as free is keyed without the lists. If it also saw no set or sequence, the
  compatibility key needs no second proof.
- A file with an error is parsed again outside the cache, because diagnostics and limits depend on the earlier files.
- A computation in the cache blocks others with the same key. Inside a shared thread pool that can deadlock by work
  stealing, so parsing uses a pool of its own.

## Not built: reusing checked rules

This was [built later](incremental-compiler.md), as the second option with segments of long lists.

Checking is still linear in the rules, at 3 to 4 µs each. Its profile is flat.
A checked rule holds spans, and the indexes of symbols and lists in order of first use. An edit shifts all three.

| option | why not |
|---|---|
| Intern symbols and lists for the whole process | Indexes would depend on a node's history, and would differ between nodes. |
| Cache each definition with the names that it looked up, and renumber it on reuse | Validation repeats the lookups that lead the profile, so the estimate was a factor of 3. It gains nothing for one large definition, and a missed dependency is a wrong verdict. |
| Content hashes as indexes, and spans in a side table | The right design. It changes every consumer of the program. |

A client starts cold, and must parse, sort and print an RPKI export to find its stored form. For 800,000 VRPs that took
0.3 to 0.4 s on the loaded machine. Reading the stored form takes 0.19 s with its own reader, and took 0.30 s with the
CSV reader and a sort of whole entries.
