# Proving policies of 50,000 rules

## Problem

One circuit for all rules rejected a safe policy of 1,000 saturating penalties as over budget. At 50,000 rules, most
policies exceed the limit of 2,000,000 gates. Every verdict needs the whole derivation, in a few milliseconds.

## Options

| option | result |
|---|---|
| A larger budget | Not tried. `check` already took 2.4 s for 16,600 rules, and left a property `unknown`. |
| One branch for each distinct action, under a free condition | Not built. Link metrics have thousands of distinct constants, and a `do` composes its steps. |
| Summaries of actions and the rules of metarouting | Kept. They prove in one pass, but give no witness, and fail if one rule is safe only through its condition. |
| Slices: a few rules exactly, the rest as their summary, refined by replay | Kept. They find the one faulty rule, and prove a policy in which a few rules need their conditions. |

Sampling, which served only isotonicity, now refutes the other properties of sub-expressions too.

## Wrong guesses

- With slices, a policy of 50,000 counted `insert`s still took over a minute. The time was in the reference evaluator,
  which ranked the solver's first, huge tag set twice for each step, even for `keep`.
- The one-pass IPv4 parser accepted leading zeros on the belief that `ipnet` does. A property test showed otherwise.

## What remains

A list of 50,000 rules `if neighbor.asn == N and route.preference > N then set N` is isotonic only because each rule
is a minimum. No summary knows that, and an omitted rule can never prove isotonicity, so that property is `unknown`.
The verdict is decided.

Compiling 2,700 rules takes 21 ms, against a goal of 5 ms. A streaming lexer, one node for a run of prefixes, a one-pass
IPv4 parser, lazy list indexes and inline names were added together, and not measured one by one. The profile is now
flat: allocation 11%, lexing 13%, sorting 6%, and no other function above 4%. Reaching the goal needs less work, not
faster work: reusing the checked rules of the base where their text is unchanged.
