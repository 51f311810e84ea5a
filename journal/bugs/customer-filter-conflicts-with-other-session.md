# An edit of a customer's filter conflicted with a rule for another neighbor

Found by `faults.remote.single_machine` with the BGP policy, on 360 routers and [at the target size](../target-size-on-one-machine.md).

**Symptom.** The policy has a filter `asN_rejects(peer_as, ...) = peer_as in [N] and ...` for each customer. After a new customer, edits from
the earlier base that set the preference of some prefixes of other neighbors were refused as conflicts. Release 0.5.0 merged them.
At the target size, a refresh of one customer's prefixes had the same effect.

**Causes and fixes.** The merge could not see that the two conditions exclude each other.

| cause | fix |
|---|---|
| It inlined calls only if the whole condition came out equal in both policies, which a new definition prevents. | Each call is judged alone. It remains only if both policies define it differently, or if it is long. |
| Arguments could add only 16 KiB to a call. The definition that calls every customer's filter exceeded that, so all of it counted as edited. | They may add 8 times the length of the definition. |
| One comparison had 500 steps for all edited customers together. This was found by reading. | Each alternative has those steps, and the length of the conditions bounds their sum. |

[The earlier fix](common-filter-conflicts-with-session-rule.md) had blamed all 7 conflicts of its run on a new bogon. Two of them had the second cause too.

**Cost.** The merge parses that definition again for each comparison. That was not timed alone.

**Test.** `new_customer_conflicts_only_with_a_rule_for_its_session` and `edited_customers_conflict_only_with_a_rule_for_their_sessions`
in `crates/merge/tests/common_filters.rs`.
