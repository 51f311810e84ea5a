# The core IR, indexed rules and large sets

## Problem

The engine lowered every rule for every distinct tuple of attribute values, and stored one bit for each tag. A policy of
7,000 rules passed `check` and was refused by the engine, as was an AS path on more than 8,100 ASes. With 2,700 rules,
lowering and the comparison of two policies took seconds on each worker.

Times below are CPU times on a saturated machine, where repeats differ by up to a factor of 2. Only ratios from runs that
shared one core at the same time are reliable, and those are marked "paired".

## What the IR is

| option | outcome |
|---|---|
| A symbolic IR that keeps attributes, read by the prover, the engine and the exporter | Not built. `Program` is already that form, and the prover needs its spans and sub-expressions to name a culprit. |
| **The program evaluated for one link, over ranks and sets** | Kept. The engine and the exporter no longer match on base algebras. Symbols are text and prefix lists are identified by content, so two policies compare by fingerprint. |
| Comparing the engine's packed steps | Not built. A new community moves bits, so every link would differ. |

`add` is therefore still written for the evaluator, the prover, the packed steps and BIRD, which are four different targets.
What each base algebra means in ranks is written once, in `ir/translate.rs`.

## Rules

A rule's equalities on attributes are its key, and rules with keys over the same attributes share a hash table. A chain is cut
into lists of 1,024 rules, so a link with one rule of its own shares the other lists. Otherwise 25,000 session rules mixed with
25,000 global ones would take 625 million entries.

Prefix tests are no longer folded into the steps for each block. A long list has an inverted index from prefix lists to rules,
and rules that need a tag form a search tree with fan-out 8.

The first workload had almost only rules for single sessions. `benchmarks/workload.py` adds rules that apply to many links, and
found this cliff. Milliseconds for a block:

| change | 2,700 rules, paired with the first version | 50,000 rules |
|---|---|---|
| first version | | 1,160 and 1,270 |
| narrow the lanes inside the search tree; copy a route only once a rule matches; intern sets of over 64 inserted tags | 29.9 to 28.5 | 1,057 |
| also keep rules that need a prefix list out of the search tree | 35.5 to 21.5 | 174 |

The second row was a wrong guess about the cause. A rule such as `route.regions has "r03" and prefix in L` was inactive, but the
tree nodes above it ran on every link. Such a policy still takes about three times as long as one with only session rules.

## Large sets

| option | outcome |
|---|---|
| A dictionary of the tags that a block can have | Not built. It fails when links insert the tags, which is how carriers mark ingress. |
| A Bloom filter with an exact check along the path | Not built. The check would replay conditional insertions on a path that may be changing. |
| **An id in a trie of sets** | Kept. Sets that no link changes are numbered once, in a few bits: that took the 2,700-rule policy from three words to two. |
| **Dropping the repeat check where no path can repeat** | Kept. An AS of one router needs no bit at all, so an AS path on the AS graph is a hop count. |

## The fixed cost of a model

Building the model of the 2,700-rule policy is linear in rules and links: 40 to 60 ms here. A profile gave 58% to hash lookups and
specialization for each link, 15% to lowering and 10% to building the rule trees. The estimate before building it had been 6 ms.

| option | milliseconds |
|---|---|
| first version | 40 to 60 |
| lookup keys as 128-bit fingerprints instead of small vectors | no measurable gain |
| keys of up to four values packed into one integer | 29 to 39 |
| `Model::derive`: specialize only the links that the changed rules' keys match, and keep the layout | 11, in the same run as the row above |

The last needs a second way of comparing policies, so it was first rejected. It was built once the cluster's measurements showed
that every worker pays this cost for every verdict. It applies to edits of keyed rules of filters, numbers and ranked values; any
other edit builds the whole model. The remaining time is mostly the lowering of all distinct functions.

## Left

A rule that applies to many links and uses an attribute's value is stored once for each distinct value. Thousands of those on
tens of thousands of values take gigabytes.
