# One base, and one check of a merge on the compiled policies

## Problem

At 50,000 rules in 9,995 files, a verdict on an older base cost the leader seconds, and the slowest of 20 took 55 s. Three passes
parsed the whole policy to guess whether one edit hid, moved or detached the other. Naming a conflict's author repeated the merge
for up to 16 versions. Two drains that appended to one list conflicted, because a list might be a sequence.

The base was inferred from inodes, tokens, drafts and similar content. Whether someone copied files has no answer in the data, so
each fix added a case.

The limit is one comparison of each file's hash, the parse of the files that both sides changed, and the compilation of the edit: a few
milliseconds.

## Options for the check

Only the last was built. The others were rejected on paper.

| option | why not |
|---|---|
| Specialize the four programs for each link, and compare fingerprints | It needs four bindings and translations, misses rules for future links, and has no source positions. |
| Intersect the guards of both edits | Disjoint guards prove nothing about an edit that the merge lost, and overlapping ones often commute. |
| One SAT problem for each action | The negations of a chain of 2,700 rules differ after its first edit, so nothing cancels. |
| Skip the compilation of the submitted policy if the deployed edit names none of its definitions | Constant folding can remove a use without naming it. No cheap argument was sound. |
| Split the inputs by the conditions of the smaller edit, until each version runs fixed actions | chosen |

## The rule, and what it took to make it usable

The first idea was literal: wherever one side treats a route as the base does, the merge treats it as the other side does.

- It refuses a new `deny route.hops > 9` beside any removed `deny`: on their overlap the first side still prohibits, as the base does.
  So prohibiting rules are counted, and a side with more of them than the base wins. A move keeps the count, and conflicts.
- If both sides remove a rule and one adds another, the count cannot tell a move from a coincidence. A `deny` rule that reads another
  kind of input (attributes, prefix or route) than the removed one counted as new at first. That was wrong: a prefix filter that one
  side replaced by an AS-path or neighbor filter hid the other side's removal. Now only a constant bound on a number or a length of
  the route counts as new, because it names no prefix, AS or neighbor.
- Without the network, the drain of a circuit overlaps the preference of every customer. The links are read only to refute a
  counterexample, or to prune a long search.
- Independent rules would give 2^k combinations. Rules with the same effect in the same versions are joined, steps without a common
  effect are separated, and runs of common rules become one uninterpreted rule.

The earlier tests were first run through the new check: 368 merges, of which a few dozen had to be completed to compile, or could not be.
The two disagreed in three ways. Edits of unused definitions now merge, as do two edits that only looked like a renaming. An edit of a
whole action now conflicts with a narrowing of its condition. A new use of a definition conflicts with an edit of it for the same routes.

Of 100 generated edits of each workload, merged into the first 16, the check refused 0 (sessions), 2 (BGP) and 1 (carrier). Each was a
group's new preference under a drain of one of its sessions. The earlier rules allowed such a pair.

## Figures

The whole carrier policy on its 20,000 routers, with 199 prefixes and one worker, so that only the leader's work remains. The base is three
versions old. CPU time of the leader for each verdict, one run each, on a machine with a load of 90 to 180 on 32 cores:

| ms | 0.6.0 | the check | with shared hashes, and a faster compiler |
|---|--:|--:|--:|
| 6 verdicts, one at a time | 1,618 | 410 | 211 |
| the same files on the newest base, without a merge | 460 | 238 | 176 |
| 20 at once | 1,531 | 416 | 275 |

`benchmark_merge` on that machine, on a base 16 versions old, in median wall time:

| stage | ms |
|---|--:|
| merge the texts | 16 |
| diff; find unused files | 3; 8 |
| compile the result | 75 |
| compile and hash the submitted policy, on another thread | 79 |
| check | 29 |

- Reusing the hashes of shared nodes took the check from 51 to 43 ms by itself. Less is shared than expected, probably because the ids of symbols and
  lists differ between the base and the deployed version.
- Pruning a long search by the links took a group's preference against three drains from 3.1 to 0.2 s.
- Two refreshes of an RPKI export of 18 MB merge in 0.5 s by their changed lines, and are checked in 1.3 s.

What remains is proportional to the policy: the second compilation, and two passes that hash it.

## Wrong guesses

- "A base-less rollout is safe if its author deployed last." After a merged rollout, the author's files still lack what was merged in. A
  regression case undid a colleague's drain that way, so merged rollouts do not count.
- The hash of a `match` first depended on the order of its rows.
- The comparison with the reference evaluator on random policies found a joined condition that was already decided, and a panic from it.

## Two later corrections

- **Order of steps.** Steps that all versions have were removed before the others were compared, so a merge could run an edited step
  in an order that neither side ran. A step that only one side has must now keep its position among that side's steps.
- **Two RPKI refreshes.** A VRP that both removed looked like a removed rule, which a new customer's filter might replace. Merging through
  each intermediate version would decide that, at one compilation for each. Instead, a conflict is checked once more against a base with
  the RPKI changes that both sides have. Only a conflict pays for it: 0.4 s at 3,000 rules.

## An exception to a shared definition

In three of four bursts on an old base, the check refused the edit of a group's preference, because a colleague had given one member another.
The contract does not require that. It constrains the routes that one side treats as the base does, and here both sides change the route.

| rule for a route that both sides change | result |
|---|---|
| Always a conflict | Chosen. About one edit in 20 was refused, and repeating it gave the same text. |
| The merge may treat it as either side does | A drain hides a colleague's new branch entirely. Rejected. |
| The same, if the other edit keeps an effect | Two new branches of one list get an order that nobody chose. Rejected. |
| The same, if the other edit is in an earlier step that an assignment overwrites | Built, and a test refuted it: the search removes the steps that all versions have, so it saw an effect that a later step erased. |
| The same, if the other edit changes an operation at several uses of a definition | Built and removed, see below. The idea: whoever wrote the exception put it before that use. |

The effect is found by a second search, which compares the merge with the side that wins. Fresh seeds of the random test found three faults in the first form: it accepted
two new branches within the shared definition, an effect on an input that does not exist, and one behind a `prohibit`. Then the exception had to have fewer uses, that input no
uninterpreted condition, and the component no `prohibit`. The random test's oracle had been relaxed to allow the rule, so it could not judge the rule itself.

A review with ten small policies removed it ("Refuse a merge in which an exception hides a shared edit"). It merged these, where `group` has two uses:

| one side | the other side | the merge |
|---|---|---|
| drains two prefixes, or two routers, in `group` | prefers one of them before all uses | That one is drained nowhere. The other counted as the edit's effect. |
| adds a step to `group` | replaces one use by an edited copy | The copy lacks the step. |
| changes the value of `group` | replaces its only use that no `deny` rule drops | The edit changes no route. |

Nor could a user predict it. The same drain conflicted as a list entry and merged as a branch, and a `prohibit` in an unrelated row turned a merge into a conflict.
An edit has parts, and no test of "it keeps an effect" knows which of them its author needs. The price is the conflict in the first row.
