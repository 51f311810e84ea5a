//! `max-increase` under a failure: compares each path with that of the base under the same failure.

use super::failed_paths::PathTracker;
use super::failed_side::FailedSide;
use super::groups::Group;
use super::output::FailureOutput;
use super::side::{BASE, CHANGE};
use crate::assertions::{SumComparison, Violation};
use crate::diff::{NEW, OLD};
use crate::forwarding::{Forwarding, PathForest};
use crate::path::list_names;
use itertools::Itertools;
use metaroute_network::RouterId;
use std::cmp::Reverse;

/// Counts the pairs whose increase exceeds a limit with the failure, and exceeds their increase without it.
pub(super) fn check_increases(
    [side, base]: [&FailedSide; 2],
    (trackers, forests): (&[PathTracker], &mut [PathForest]),
    group: &Group,
    output: &mut FailureOutput,
) {
    let limits = side.intact.index.checks.increase_limits.iter();
    let mut limits =
        limits.filter_map(|&limit @ (_, index, _)| Some((limit, group.checked_prefixes[index]?))).peekable();
    let Some(base_class) = limits.peek().and(group.base_class) else { return };
    let base_routers = trackers[BASE].list_affected_routers(base_class);
    let routers = base_routers.filter_map(|router| base.intact.find_counterpart(router));
    let routers =
        routers.chain(trackers[CHANGE].list_affected_routers(group.class)).sorted_unstable().dedup().collect_vec();
    let list_ids = |&router: &RouterId| Some([side.intact.find_counterpart(router)?, router]);
    // From here on the base comes first, as in any comparison.
    let [forest, base_forest] = forests else { return };
    let checks = [base, side].map(|side| &side.intact.index.checks);
    let intact = [base.intact.get_forwarding(base_class), side.intact.get_forwarding(group.class)];
    let failed = [base.get_forwarding(base_class), side.get_forwarding(group.class)];
    for ((measure_index, check_index, limit), prefixes) in limits {
        let mut list_violations = |forwardings: &[Forwarding; 2], routers: &[[RouterId; 2]]| {
            for (index, forest) in [(OLD, &mut *base_forest), (NEW, &mut *forest)] {
                forest.load_paths(&forwardings[index], &routers.iter().map(|ids| ids[index]).collect_vec());
                checks[index].measure_paths(measure_index, &forwardings[index], forest);
            }
            let comparison = SumComparison {
                measure_index,
                checks,
                forwardings: forwardings.each_ref(),
                forests: [base_forest, forest],
            };
            let find_violation = |&ids: &[RouterId; 2]| {
                Some(Violation {
                    value: Reverse(limit.find_violation(comparison.find_changed_sums(ids)?)?),
                    router: ids[NEW],
                })
            };
            routers.iter().filter_map(find_violation).collect_vec()
        };
        let checked =
            routers.iter().filter(|&&router| checks[NEW].items[check_index].is_router_checked[router.index()]);
        let mut violations = list_violations(&failed, &checked.filter_map(list_ids).collect_vec());
        let preexisting = list_violations(
            &intact,
            &violations.iter().filter_map(|violation| list_ids(&violation.router)).collect_vec(),
        );
        violations.retain(|violation| !violation.is_matched_in(&preexisting, Some(violation.router)));
        let Some(worst) = violations.iter().min() else { continue };
        let list_paths = || {
            let trace_path = |index: usize| {
                checks[index].trace_worst_path(measure_index, &failed[index], list_ids(&worst.router)?[index])
            };
            [OLD, NEW].map(|index| list_names(trace_path(index).as_ref(), failed[index].network))
        };
        let route = (prefixes.lowest, failed[NEW].network.get_router_name(worst.router));
        let counter = &mut output.violations.get_counters(check_index).new.refused;
        counter.add_routes(violations.len() * prefixes.count, worst.get_measured_value(), route, list_paths);
    }
}
