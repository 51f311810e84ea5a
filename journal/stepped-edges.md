# Links with rules of their own

## Problem

`simulate` from empty tables took 173 to 215 core-seconds for 20,000 routers, 1,000,000 prefixes in 61,154 classes and 50,000 rules.
That run bounds every wide edit and every recovery. A route has two key words and three interned sets, so a row is 1 KiB and a block 20 MiB.

All times here are CPU milliseconds for a block, from `benchmark_blocks` on every 64th block. The machine had 25 to 100 runnable threads on 32
cores, and one binary varied from 71 to 108 ms within an hour. So each ratio compares processes that ran at the same time. Counts are exact.

| in one block of 0.6.0 | converging | audit |
|---|--:|--:|
| offers over the 46,000 internal link directions, which only add | 100,000 | 46,000 |
| runs of the steps of the 72,000 external ones | 26,000 | 24,000 |
| external ones that were visited and refused every route | 16,000, and 32,000 more after reading the receiver's row | 48,000 |
| set insertions, in lanes; only 30,000 sets are distinct | 1,120,000 | 1,120,000 |

## Roofline

A microbenchmark on that machine updated a row of 1 KiB in 11 ns within L2, in 40 to 58 ns when streaming or prefetching 20 to 40 MiB, and in 107 to 143 ns at
random. A dependent load from memory took 150 ns. Huge pages changed these little.

A block must clear its keys, pass over the rows four times, and reach 48,000 distant rows: about 115,000 rows from memory, or 6 ms. Its 200,000 offers
need about 15 ns each, or 3 ms. So the floor is **9 ms for a block, or 17 core-seconds**.

The kernel was not near either limit. The rows evict everything else from the 1 MiB of L2, and the cores share L3. So each load of a step, a rule,
a map or a task waited for memory, by estimate 400,000 times for a block.

## Options

Each row adds to those above it.

| change | ms; 0.6.0 at the same time | times faster |
|---|---|--:|
| One lookup if all lanes have the same set, and one for each distinct set otherwise | 62; 71 | 1.14 |
| A kernel variant for two key words; links that only add skip the operand masks; static gates | 65; 98 | 1.5 |
| Updates and bounds inside the instruction; prefetching the edges and tasks of a later node | 45; 73 | 1.65 |
| Learned gates, prefetch hints, routines, and runs of sets, timed only together | 29; 73 | 2.5 |

Later changes, each against the build before it:

| change | this policy | a BGP policy with communities, 6,000 routers |
|---|--:|--:|
| exact filter bits for the most tested members, and lookups by lane | none | 18.3 to 14.7 |
| [one sweep of the inner groups](schedule.md#one-sweep-toward-the-center), by counts | 10% | 17% |
| [exceptions](exception-classes.md) | none in this sample | 18.5 to 18.3 |
| [blocks of their own for small classes](exception-classes.md#classes-that-reach-few-routers) | 51.1 to 48.5 | 18.3 to 16.3 |
| `set {}` and the insertions after it are computed once for each block | 32.1 to 30.6 | not timed |

**Gates.** The first version took a bound on a key field from the steps. That suits a policy whose first component is the relation. A policy that
prevents valleys with communities has no such bound, and became 25% slower. Now the sample destinations choose, for each link that refuses nearly all their routes,
the filter that does so: a bound, a test of members, or a prefix list. The gate is always one of the link's own filters, so a poor choice costs only time. A stub is
no special case: all its links have one gate, which is tested once.

**Prefetching.** The first version evaluated the gates of a later sender to find the rows to load, which took 9% of the time. A link without a gate now stores the
receiver and the code of the sixth such link after it.

**Routines.** The rules of a session were a tree with about eight dependent loads before the first test. They took 19% of the time on 5,700 links. They are now
instructions of 8 bytes next to the link's others. Lists of over 48 entries stay indexed by prefix list and member.

**Sets.** Each member had a hash map, which cost three cache misses. A router inserts its AS into all its sets at once, so those are adjacent, and the member
records that run. No earlier set can have the member, which decides most loop checks by one comparison of ids.

## The whole run

`simulate` with loading and demands, on 24 cores of an otherwise idle machine, in three alternating runs. The large policy has another seed than above. All digests were equal.

| user CPU seconds | 0.6.0 | now |
|---|---|---|
| 20,000 routers | 343, 236, 225 | 126, 104, 92 |
| the same, wall seconds | 17.2, 12.8, 11.8 | 7.4, 6.2, 5.6 |
| the same with `--base` and a small edit | 352, 361, 253 | 100, 98, 95 |
| a BGP policy on `transit` | 14.9, 28.1, 15.8 | 15.8, 12.4, 12.5 |
| 2,700 rules on `carrier` | 2.7, 4.8, 2.8 | 4.4, 3.0, 2.9 |
| `rasmark.mr` on `carrier`; on `transit` | 1.9, 4.3, 2.2; 2.7, 4.4, 2.9 | 2.2, 2.0, 2.1; 2.4, 2.3, 2.0 |

With the first seed, six runs on 24 cores took 102 to 115 s. With six threads on the busy machine it took 62 s, and 0.6.0 took 169. So a block costs 50 ms when 24 cores run the kernel, and
30 ms otherwise. The likely cause is memory bandwidth: a block moves an estimated 190 MB, which is 90 GB/s for 24 cores. The machine has no hardware counters to confirm that.
The floor above is that of one core.

The commit "Try prefetching only the keys of stubs" saves an estimated 7% of those bytes. It took 110 s (101 to 115) against 107 (102 to 115), and was removed.

AVX2 takes 1.3 to 1.5 times as long as AVX-512 for a block, and the portable lanes 3 to 3.7 times.

## Wide edits

One slice of 136, with 553 classes, on the same busy machine. A block from empty tables took 37 to 46 ms there, because its classes have distant origins.

| edit | repair attempts, ms | classes left | their run from empty tables, ms |
|---|--:|--:|--:|
| drain of a router; of a session | 50; 46 to 52 | 0; 3 to 5 | 0; 34 to 39 |
| a region's metric and preference | 120 | 434 | 508 |
| a peer group's preference | 426 | 341 | 464 |
| a community on all sessions | 0 | 553 | 806 |

An extension in a repair takes 0.5 µs, since it restores weights along paths. The rule that stops unprofitable repairs valued a block at one such extension for each
link direction. That is now twice too much, so the peer group's repairs cost more than they saved. The value is halved.

## Wrong guesses

- That the many insertions were AS paths. Most were two communities that every link inserts into the empty set, whose kept results evicted each other.
- That visiting each distinct set of a row is cheaper than visiting each lane. Each step waits for the one before, and tests became slower than in 0.6.0.
- That an equal extension id means equal steps. Two models that are lowered separately reuse ids, so a derived graph could keep a wrong gate.
- That hints cost nothing. With narrow rows on `carrier` they cost 4%, so they are used only for wide rows or where most links have one.

## Left

The profile is flat. Links that only add take 13%, sets 11%, waiting for prefetches 7%, a router's turn 10%, and clearing and packing 4%.

| not built | why |
|---|---|
| No payload for routes that no link of their router lets pass | It would save about 10%, only if the gate reads a key. Guards of edits, both audits and the shards would all have to know which payloads are valid. |
| Three set ids in one word | 21 bits can overflow on a large network, and the engine has no way to fail. |
| 64 lanes | It would halve the cost of everything but the rows. It changes the wire format and every mask, and doubles the cost of a narrow repair. |

## Link-time optimization

Fat LTO with one codegen unit took 22 CPU minutes to build. In two runs beside the default build on a busy machine, `check` of the large policy took 1.8 and 1.8 CPU seconds
against 2.0 and 1.7, and `simulate --base` with 6,000 routers 8.9 and 7.2 against 7.8 and 8.4. That is within the noise, so it is not used.
