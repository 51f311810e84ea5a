//! Checks assertions under a failure, on only the paths that it changes.

use super::groups::Group;
use super::output::FailureOutput;
use super::routes::list_paths;
use super::side::{CHANGE, FailedSide, Side};
use crate::assertions::{Checks, Violation};
use crate::forwarding::{Forwarding, PathForest};
use itertools::Itertools;
use metaroute_network::RouterId;

pub(super) struct PathChecker<'a> {
    /// The checks that judge one state, in ascending order.
    check_indexes: &'a [usize],
    /// A buffer for each side.
    forests: Vec<PathForest>,
    routers: Vec<RouterId>,
}

impl<'a> PathChecker<'a> {
    pub(super) fn new(sides: &[Side], check_indexes: &'a [usize]) -> Self {
        let forests = sides.iter().map(|side| PathForest::new(side.network())).collect();
        Self { check_indexes, forests, routers: Vec::new() }
    }

    /// Counts the pairs that violate a check with the failure and not without it. With two `sides`, counts only those
    /// that violate it on one of them.
    pub(super) fn check_group(&mut self, sides: &[FailedSide], group: &Group, output: &mut FailureOutput) {
        let is_selected = |index: usize| group.checked_prefixes[index].is_some();
        if !self.check_indexes.iter().copied().any(is_selected) {
            return;
        }
        for (side_index, side) in sides.iter().enumerate() {
            let Some(class) = group.get_class(side_index) else { continue };
            let (old, new, checks) =
                (side.intact.get_forwarding(class), side.get_forwarding(class), &side.intact.checks);
            side.list_affected_routers(class, &mut self.routers);
            self.routers.retain(|&router| side.is_router_live(router));
            self.routers.sort_unstable();
            self.forests[side_index].load_paths(&new, &self.routers);
            for (index, mut violations) in
                checks.find_violations(&new, &mut self.forests[side_index], &self.routers, is_selected).violations
            {
                let prefixes = group.checked_prefixes[index].expect("the check is selected");
                remove_shared(&mut violations, (checks, index), &old, &mut self.forests[side_index], Some);
                if let Some(other) = sides.get(1 - side_index) {
                    let other_class = group.get_class(1 - side_index);
                    let find_counterpart = |router| other_class.and(side.intact.find_counterpart(router));
                    // A violation does not count as prevented if the change removes its router.
                    violations.retain(|violation| side_index == CHANGE || find_counterpart(violation.router).is_some());
                    if let Some(forwarding) = other_class.map(|class| other.get_forwarding(class)) {
                        let forest = &mut self.forests[1 - side_index];
                        remove_shared(
                            &mut violations,
                            (&other.intact.checks, index),
                            &forwarding,
                            forest,
                            find_counterpart,
                        );
                    }
                }
                let (Some(worst), count) = (violations.iter().min(), violations.len() * prefixes.count) else {
                    continue;
                };
                if side_index == CHANGE {
                    let route = (prefixes.lowest, new.network.get_router_name(worst.router));
                    let list_paths = || list_paths([&old, &new], worst.router, checks.items[index].judges_packets);
                    output.violations.get_counters(index).new.refused.add_routes(
                        count,
                        worst.get_measured_value(),
                        route,
                        list_paths,
                    );
                } else {
                    output.prevented_violation_count += count as u64;
                }
            }
        }
    }
}

/// Removes the violations whose router, as `map_router` names it, violates the check at `index` at least as much in
/// `forwarding`.
fn remove_shared(
    violations: &mut Vec<Violation>,
    (checks, index): (&Checks, usize),
    forwarding: &Forwarding,
    forest: &mut PathForest,
    map_router: impl Fn(RouterId) -> Option<RouterId>,
) {
    let routers =
        violations.iter().filter_map(|violation| map_router(violation.router)).sorted_unstable().collect_vec();
    forest.load_paths(forwarding, &routers);
    for (_, shared) in checks.find_violations(forwarding, forest, &routers, |other| other == index).violations {
        violations.retain(|violation| !violation.is_matched_in(&shared, map_router(violation.router)));
    }
}
