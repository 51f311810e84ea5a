# Changing exported routers without an outage

**Problem.** Routes carried a hash of the sources, and each filter rejected other hashes. Any edit partitioned the network
until the last router had switched. Router ids and AS numbers followed name order, so a new router renumbered the later
ones. A policy with `tags(0..65535)` was refused for 65,672 communities, though it names few of them.

**Which versions may mix.** Pairwise compatibility is not transitive once a proof uses an invariant.

- Keeping every exported version and proving them together was considered. The export cannot know when a version has left
  the last router, so the set only grows.
- Chosen: an equivalence class. The prover gives a key for the order and the invariant, and equal keys are safe in any
  number. Some compatible pairs then take the slower procedure.
- The engine's IR omits an insertion that is redundant for routes of its own program. A neighbor may run another one, so
  the export asks for the exact statement.

**Incompatible versions.** Only the last of these was built.

| option | fault |
|---|---|
| Converge both, then switch each router's kernel table. | A switched and an unswitched router can point at each other for as long as the switch takes. It needs three passes. |
| Two kernel tables, the new one first. | A new default route would hide an old longer match. |
| Two sets of tables and sessions, piped into one table in which new routes win. | It takes one bit of `preference`, and a second copy of each route. |

The protocol itself orders the switch: a router has a new route only if its next hop has one.

**Stable numbers.** Hashing names needs no state, but 6,000 routers collide in the private AS range with a probability of
about 17%, and link addresses would differ from the documented ones. The generation needs a manifest anyway, so that holds
the numbers. Router ids then no longer follow name order, so the tie-break became the last digit of the rank.

**Sizes come from declarations.** Deriving the radix of a tag set from the IR would be tighter, but one new tag would then
change every file, and another version could exceed it. A filter also rejects a rank over its bound.

**Results.** 8 routers, one reconfigured every 1.5 s; lost of sent packets in the first run.

| change | BIRD 2.0.12 | BIRD 3.1.7 | BIRD 3.4.1 |
|---|--:|--:|--:|
| one router that rejects the others' routes, as before | 720 of 3,744 | 968 of 4,896 | 616 of 3,312 |
| three compatible versions | 0 of 98,352 | 65 of 85,248 | 18 of 87,120 |
| incompatible, both passes | 0 of 163,440 | 16 of 144,864 | 18 of 146,592 |

The losses on BIRD 3 were not traced. The guess is that it advertises a route before its kernel protocol has installed it.
A second run lost 0, 45 and 22 packets for the compatible versions, and 0, 0 and 12 for the incompatible one.

Later runs on a busy machine showed that the loss is not specific to BIRD 3. One run with BIRD 2.0.12 and three with 3.1.8 each lost 14 to
40 of about 200,000 packets during the compatible changes. In each run, the kernels counted 2 to 6 IPv4 `InHdrErrors`, as they do when a TTL expires.
That points to brief loops while neighbors replace their next hops at different times. The other losses were not attributed. No fix was
found: BGP does not order the routers' updates within a generation. [Another cause](bugs/bird-compatible-change-loses-packets.md) was found later.

The 2,700-rule policy on 6,000 routers exports in 5.3 s of CPU time with a debug build. The files take 117 MB, and the
median has 18 KB. Seven successive edits of filters, metrics, drains and communities changed 4, 5, 2, 12, 12, 2 and 9
files. A new cost for a region started a generation. Six new routers at one core router changed 7 files.
