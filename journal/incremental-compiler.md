# A compiler whose work follows the edit

## Problem

After [the first cache](compiler-cache.md), an edit still parsed each changed file whole, checked every rule, looked up a term for
every rule and indexed each changed list again. The leader paid that for each verdict, and so did each worker. The profile was flat:
no function had more than 6%. So the work had to be skipped, not tuned.

## The choice

| stage | unit of reuse | it is valid if |
|---|---|---|
| Parser | A *segment*: about 40 items of a long list of rules, operands, rows or declarations. Its spans count from its own start. | the chunks of text that it was read from are the same |
| Checker | A *trace* of a segment or of a large definition: its results, what it read, and what it added to the tables. | the declarations, and each definition, argument, file and undefined name that it read, are the same |
| Terms | A *run* of about 128 nodes, and a *chunk* of about 1,000 rules with its indexes. | the hash of its rules is the same |
| VRP table | The table of another version, with the rows of the changed chunks replaced. | both texts have the stored form, and no row is repeated |
| Usage and layout | Reference counts of what the statements of a part use. | always; the layout is kept if no count reaches or leaves 0 |

The text of an item decides where a segment, run or chunk ends, so an edit moves no other boundary. A replayed trace renumbers its
symbols and lists as a linker does. The program is therefore equal to that of a cold compilation, and no consumer had to change.

Versions own these parts, and a cache of weak references finds them. It needs no capacity, and an edit leaves nothing behind.

| option | why not |
|---|---|
| Content hashes as the ids of symbols and lists | The prover encodes symbols as small integers, and the bindings index them. Linking would go, but the tables of symbols and lists would still be built for each version. |
| Ids that only grow, shared by the versions in a process | The order of lists would depend on history, and the prover samples them. |
| Traces only for leaves | A segment whose rules name one large definition would never be reused. |
| Range keys in the rule index | They would not help `if prefix in P then (if router.name == R ...)`. Memoizing a group of rules by the *class* of each value, among the constants that the group compares it with, fixed both forms. |
| Name a VRP table by its position, so that a refresh changes no statement | A signature would no longer mean the same in every version. Not tried. |

## Measurements

CPU milliseconds on a loaded machine of 8 cores, with the CPU's caches flushed before each edit. Each figure is the median of three
alternating runs, of the median of 3 to 7 edits. The worst run was usually within 50% of it, and once twice as high.

| policy | compile, before | after | proof, before | after | derived model, before | after |
|---|--:|--:|--:|--:|--:|--:|
| BGP, 1,850 files | 31 | 12 | 0.5 | 0.5 | 27 | 14 |
| regional, 575 files | 16 | 7 | 0.7 | 0.8 | 10 | 6 |
| 27,000 rules in one file of 31 MB | 166 | 35 | 5.7 | 1.2 | 61 | 19 |
| 50,000 rules in 10,000 files | 258 | 57 | 365 | 1.6 | 109 | 23 |
| 50,000 rules in one chain | 358 | 63 | 32 | 12 | 110 | 32 |
| BGP, a refresh of 800,000 VRPs | 278 | 103 | 0.5 | 0.5 | 75 | 81 |

| a new model of 2,000 rules | before | after |
|---|--:|--:|
| `link.delay_us > N` | 1,159 | 141 |
| ranges of AS numbers | 529 | 127 |
| `if prefix in P then (if router.name == R ...)`; an edit of it | 1,175; 1,106 | 156; 144 |

Segments and traces were built together, and so were chunks and reference counts. These were measured alone, in one or two runs:

| change | gain |
|---|---|
| A replay shares its conditions with the last one if no id has moved. Bindings are shared if no symbol has. | BGP: compile 14 to 11, model 15 to 13. None for the 31 MB file. |
| A `deny` that bounds the first component is isotonic by composition, and sampling skips rules that name a symbol. | The proof of 10,000 files, above. |
| `Signatures` searches 16 ranges in lockstep, in entries of one cache line. | 1,000,000 prefixes and the lists of the 31 MB file: 1,300 in a profile of a worker, to 470. The lockstep alone gave 1,160, because three other misses followed each search. |
| Readers for the usual forms of bgpq4 lists and RPKI exports | Loading the BGP policy: 205 to 137. Hashing its chunks, and sorting lists while loading, had raised that from 176. |
| A list keeps its sorted ranges, and not its entries as well. | A process after compiling the 31 MB file: 159 to 130 MiB. None was visible for BGP. |
| A plain loop instead of `merge_join_by` for the difference of two tables | None: both run at memory speed. Not kept. |

The reference evaluator now indexes a list only after 24 scans of it. That gain was not measured.

A cancellation at 16 points of each cold stage, with the 31 MB file and with 800,000 VRPs, stopped the compiler within 41 ms, the
prover within 5, a new model within 40 and the classes within 25.

## Through the binary

8 cores of a shared 32-core VM, where the table above came out within about a third of the same figures. The new binary also has other
changes to transfers, merges and the engine. `check` is the median of three alternating runs. A cluster has 8 workers, and ran once.

| ms | before | after |
|---|--:|--:|
| `check`: BGP; the 31 MB file; 10,000 files | 231; 735; 1,043 | 198; 507; 345 |
| A verdict on a refresh of 800,000 VRPs, the median of 4 | 1,223 | 555 |
| of that, the leader's compile; a worker's model | 291; 112 | 84; 86 |
| of that, the client's reading | 141 | 165 |
| A BGP verdict, the median of 20 | | 204 |
| of that, the client's reading; the leader's compile and proof; a worker's model | | 38; 12; 15 |

The client uses less CPU time for the large export, but waits longer. The likely cause is that its sort and the search for chunk boundaries
run on one thread. The client still parses data files that have not changed, because it knows no earlier version while it reads.

## Distance to the roofline

One edit of the 31 MB file, on the same machine: the wall times of the least disturbed runs. The roofline is an estimate for one pass at 10 GB/s over what the stage produces.

| stage | ms | roofline | what is still linear |
|---|--:|--:|---|
| Parse | 3 | 0.2 | One lookup for each segment of the changed file. |
| Check | 30 | 1 | Linking: a hash lookup for each symbol and list, a copy of each rule, and the page faults of the new program. |
| Proof | 1.2 | 0.3 | One summary of each action. |
| Bindings | 7 | 0.2 | One string for each symbol. |
| Terms | 5 | 0.5 | One hash of each rule. |
| Difference, layout | 0.3 | 0.1 | |
| Specialization | 0 to 7 | 0.2 | The guard, for each arc. |
| Lowering | 1 to 8 | 0.5 | A copy of the arrays of all arcs, and a reference count for each test. |

So the goal of 2 to 4 ms for each node is missed, by a factor of 3 to 7 for BGP on this machine. What remains is cache misses and page
faults, spread over all rows. Removing them needs a `Program` made of shared chunks, in every consumer.

These edits still check every rule: a change of an attribute's declaration or of a component's weights, and reformatting all files. A
segment that uses a prefix list made of more than 64 expressions is checked each time. A list of names or numbers in brackets has no segments.
A refresh of a VRP or bogon file still specializes and lowers every link that reads it.

## Faults

Review found two that the random tests had not. The parser did not record the depth of a segment, so a warm leader accepted a policy that a
restarted worker refused. And one error had a span relative to its segment; three more of that kind had been found by the fuzzer and by reading.
Relative spans now have their own type, and the recheck of a deployed version compares its program with a compilation that reuses nothing.

Of 16 planted bugs in keys, reads, effects and value classes, the tests catch all. Random edits of a policy with a long list of each kind
missed four: an ignored argument, file, directory and undefined name. A test with one edit for each thing that a rule can read now covers them.
The output of `check` for 330 randomly damaged policies equals that of the compiler without segments.

A wrong guess: that reading 1,850 unchanged files' hashes and declarations would dominate a BGP edit. It takes 2 of the 12 ms.
