# The notation of BGP

## Problem

Route maps use communities such as `65535:666`, wildcards, the ends of an AS path and terms that set several attributes. A policy had to
encode a community as an integer and repeat each condition in each component. `route.as_path in [64500, 64501]` compiled, and compared the length.

## Decisions

Each form lowers to the existing program where it can, so that the engine, the incremental compiler and the prover keep one set of
primitives. None of the alternatives was built or measured.

| form | lowering | alternative | price |
|---|---|---|---|
| communities | symbols | integers, but a large community has 96 bits and a value has 48 | only a route's members can be matched against a pattern |
| ranges and wildcards | two new primitives: a test and a removal | one test for each member, which a range of ASes makes too long | a witness has only members near the bounds of a pattern |
| `first`, `last` | a generated set with at most one member | ordered sequences in the engine, which keeps only a length and the tested members | the proof of monotonicity treats an end as independent of its path |
| a column with several values | one optional attribute for each item | a list value in bindings, the IR and the prover | 8 bytes for each possible item |
| `route_map` | a copy of the terms for each component | an action on several components | the conditions are checked once for each component |

A bare comparison of a sequence or set is an error only in a new submission, because stored sources must keep their meaning.
