# The delay of a parallel link was ignored

Found by an independent test of 0.5.0. A new 90 ms link took half of the traffic of a 1 ms link. It passed `max` and
`max-increase` if it was the later row. A leak over such a link passed too.

**Cause.** Measures read only the selected link. Only the loads knew which links rank equal.

**Fix.** `Forwarding::list_members` gives those links to loads and measures alike, and a hop has their worst value. A
policy can change the members and no route, so `CheckDifference` includes such links, and prefixes with unchanged tables
are visited if the edit can affect them. A fixed maximum over all links that might rank equal would be cheaper, but
would refuse an idle backup.

**Cost.** None without parallel links that differ in a measured column. Where their rank depends on the route, the
first version [made verdicts time out](few-parallel-links-slow-verdicts.md).

**Test.** `sum_of_a_path_has_the_highest_value_of_the_parallel_links_that_rank_equal`,
`policy_that_activates_a_slow_parallel_link_changes_the_sum_and_no_route`,
`leak_over_any_parallel_link_that_ranks_equal_is_refused` in `crates/metaroute/tests/gate.rs`.
