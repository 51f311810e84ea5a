//! `max-increase` under a failure: compares each path with that of the base under the same failure.

use super::failed_paths::PathTracker;
use super::failed_side::FailedSide;
use super::groups::Group;
use super::output::FailureOutput;
use super::side::{BASE, CHANGE};
use crate::assertions::{Checks, UNKNOWN_SUM, Violation};
use crate::correspondence::match_arc;
use crate::forwarding::{Forwarding, PathForest};
use crate::path::list_names;
use itertools::Itertools;
use metaroute_network::RouterId;
use std::cmp::Reverse;

/// Counts the pairs whose increase exceeds a limit with the failure, and exceeds their increase without it.
pub(super) fn check_increases(
    sides @ [side, base]: [&FailedSide; 2],
    (trackers, forests): (&[PathTracker], &mut [PathForest]),
    group: &Group,
    output: &mut FailureOutput,
) {
    let limits = side.intact.index.checks.increase_limits.iter();
    let mut limits =
        limits.filter_map(|&limit @ (_, index, _)| Some((limit, group.checked_prefixes[index]?))).peekable();
    let Some(base_class) = limits.peek().and(group.base_class) else { return };
    let (classes, base_routers) = ([group.class, base_class], trackers[BASE].list_affected_routers(base_class));
    let routers = base_routers.filter_map(|router| base.intact.find_counterpart(router));
    let routers =
        routers.chain(trackers[CHANGE].list_affected_routers(group.class)).sorted_unstable().dedup().collect_vec();
    let base_routers = routers.iter().filter_map(|&router| side.intact.find_counterpart(router)).collect_vec();
    let intact = [CHANGE, BASE].map(|index| sides[index].intact.get_forwarding(classes[index]));
    let failed = [CHANGE, BASE].map(|index| sides[index].get_forwarding(classes[index]));
    forests[CHANGE].load_paths(&failed[CHANGE], &routers);
    forests[BASE].load_paths(&failed[BASE], &base_routers);
    // `None` unless both sides deliver the packets.
    let trace_paths = |forwardings: &[Forwarding; 2], router: RouterId| {
        let trace_path = |index: usize, router| {
            forwardings[index].trace_path(router, true).filter(|_| forwardings[index].delivers_from(router))
        };
        Some([trace_path(CHANGE, router)?, trace_path(BASE, side.intact.find_counterpart(router)?)?])
    };
    let [network, base_network] = sides.map(|side| side.intact.network());
    for ((measure_index, check_index, limit), prefixes) in limits {
        let measure_violation = |forwardings: &[Forwarding; 2], router| {
            let paths = trace_paths(forwardings, router)?;
            let [new, old] = [CHANGE, BASE].map(|index| {
                sides[index].intact.index.checks.sum_arcs(measure_index, &forwardings[index], &paths[index].arcs)
            });
            if new.max(old) < UNKNOWN_SUM {
                return limit.is_exceeded([old, new]).then(|| new - old);
            }
            let [arcs, base_arcs] = [CHANGE, BASE].map(|index| {
                paths[index].arcs.iter().flat_map(|&arc| forwardings[index].list_members(arc)).collect_vec()
            });
            let locate_arc =
                |index: usize, arc| (&sides[index].intact.index.checks, sides[index].intact.network(), arc);
            let is_new = |&arc: &_| {
                match_arc(network, arc, base_network).is_none_or(|arc| !base_arcs.contains(&arc))
                    && !base_arcs.iter().any(|&old| {
                        Checks::is_bounded_by_parallel_arc(
                            measure_index,
                            locate_arc(BASE, old),
                            locate_arc(CHANGE, arc),
                        )
                    })
            };
            (old < UNKNOWN_SUM || arcs.iter().any(is_new)).then_some(UNKNOWN_SUM)
        };
        let is_router_checked = &side.intact.index.checks.items[check_index].is_router_checked;
        for index in [CHANGE, BASE] {
            sides[index].intact.index.checks.measure_paths(measure_index, &failed[index], &mut forests[index]);
        }
        let may_exceed_limit = |&&router: &&RouterId| {
            let base_router = side.intact.find_counterpart(router).filter(|_| is_router_checked[router as usize]);
            let sums = base_router
                .map(|base_router| [forests[BASE].get_value(base_router), forests[CHANGE].get_value(router)]);
            sums.is_some_and(|sums| sums.contains(&UNKNOWN_SUM) || limit.is_exceeded(sums))
        };
        let violations = routers.iter().filter(may_exceed_limit).filter_map(|&router| {
            let increase = measure_violation(&failed, router)?;
            let is_worse = Some(increase) > measure_violation(&intact, router);
            is_worse.then_some(Violation { value: Reverse(increase), router })
        });
        let violations = violations.collect_vec();
        let Some(worst) = violations.iter().min() else { continue };
        let list_paths = || {
            let paths = trace_paths(&failed, worst.router);
            [BASE, CHANGE].map(|index| list_names(paths.as_ref().map(|paths| &paths[index]), failed[index].network))
        };
        let (count, route) =
            (violations.len() * prefixes.count, (prefixes.lowest, network.get_router_name(worst.router)));
        let counter = &mut output.violations.get_counters(check_index).new.refused;
        counter.add_routes(count, worst.get_measured_value(), route, list_paths);
    }
}
