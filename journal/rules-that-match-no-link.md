# The warning for a new rule that matches no link

A rule such as `deny router.name == "a" and neighbor.name == "c"` for two routers without a link passed with an empty diff, like a success.

The leader has both compiled policies, so it computes the warning beside the dry run. A rule is new if its test of the link occurs more often
than in the base. The test omits prefixes, so a refresh of a list adds no rule. Each new rule is evaluated on every link until it is not false.

| listing the new rules | CPU time for one edit, at about 50,000 rules |
|---|--:|
| All rules of both versions, without the equal ones at either end | 17 to 45 ms |
| Both trees together, skipping the nodes that the compiler has reused | 1 to 12 ms |

These are `perf` samples of `simulate --base` for four edits, in an optimized test build. The guess that evaluating on every link would
dominate was wrong: it took about 2 ms, and hashing the rules between two distant changes took 28.

A call of a definition often uses only some of its branches. So a rule whose action has several uses gets a warning only if no new rule matches.
