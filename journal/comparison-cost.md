# A comparison costs what changed

## The problem

With 10,000 routers, 1,000,000 prefixes, 1,000 assertions and 100,000 demands, each of 136 workers spent about 0.5 s comparing a
typical edit, often more than converging it. The limit is to read the changed tables once: about 10 ms for a small change.

Figures are wall times of the example `benchmark_slice` for slice 70 of 136, on one thread of an overloaded AMD EPYC VM.
The first table has the range of three runs. The other figures are single runs, which vary by about a factor of two.
The changes were built in two steps, so most have no figure of their own.

## What cost time

- **Causes.** Each slice with a changed route indexed both source policies and evaluated its own samples, although the merged
  report keeps few. An edit that changed no next hop took 200 ms. Slices now send the sampled paths, and the leader explains
  the survivors in parallel, in 15 to 140 ms. The search for a cause follows 6 routers, not 16.
- **Indexes.** Each cached base had its own nesting, owners, bound assertions and demands. A process now has one `NetworkIndex`
  for a network, in which equal ownerships are interned. Its memory was not measured.
- **Output.** Each slice repeated the capacities and the assertion texts, and each merge rewrote the summed loads. Only the first
  slice sends those parts, and a merge appends.

| | 0.6.0 | now |
|---|--:|--:|
| compare, no change | 34 to 36 ms | 1.8 to 2.0 ms |
| compare, an edit that changes no next hop in the slice | 186 to 218 ms | 1.4 to 2.3 ms |
| compare, a drain that changes 401 routes | 187 to 205 ms | 5.6 to 5.9 ms |
| compare, a drain that changes 88,551 routes | 262 to 345 ms | 26 to 32 ms |
| compare, a wide edit that now converges in 0.6 s | 310 to 355 ms | 93 to 117 ms |
| indexes and summaries of a new base | 735 to 835 ms | 358 to 416 ms |
| output of an unaffected slice | 48 KB | 9.2 KB |
| merging it | 0.3 ms | 0.08 ms |

On 136 one-core workers, `verify --timings` gave a median of 7 ms for the comparison in 10 single verdicts, and 13 ms in a burst
of 20, with a maximum of 406 ms. Judging on the leader took 55 and 216 ms.

## Rejected

The leader could cache the base's merged loads, so that slices send only differences. Once a merge took 0.08 ms, that could
save about 10 ms of a verdict, and would need a cache key for each base, event set and division into slices.

## What still costs more

| input | compare |
|---|---|
| Bounds that many paths nearly reach | 5 to 50 ms, and 300 to 800 ms for a wide edit |
| 10,000 assertions | 10 ms with no change, and 1.4 s and 100 MiB for a new base |
| Aggregates scattered over the address space | 16 to 565 ms, 3.7 s for a wide edit, and 5.4 s for a new base |

In the last case each slice converges the covering classes that other slices own. Slices that keep a prefix with its aggregates would avoid that.
