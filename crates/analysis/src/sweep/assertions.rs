//! Checks assertions under a failure, on only the paths that it changes.

use super::failed_paths::{PathTracker, list_lane_routers};
use super::failed_side::FailedSide;
use super::groups::Group;
use super::output::FailureOutput;
use super::side::{CHANGE, Side};
use crate::assertions::{Checks, Violation, ViolationScreen};
use crate::forwarding::{Forwarding, PathForest, RouterLanes};
use crate::path::list_names;
use itertools::Itertools;
use metaroute_network::RouterId;

pub(super) struct PathChecker<'a> {
    /// For each side, like the other fields.
    pub(super) trackers: Vec<PathTracker<'a>>,
    /// One for each part of the tracker, with the routers that it has not excluded under the current failure.
    screens: Vec<Vec<(ViolationScreen<'a>, Vec<RouterLanes>)>>,
    pub(super) forests: Vec<PathForest>,
}

impl<'a> PathChecker<'a> {
    /// Tracks the paths of the groups to which one of `check_indexes` applies.
    pub(super) fn new(sides: &'a [Side], batch: &[Group], check_indexes: &[usize]) -> Self {
        let list_checks = |group: &Group| {
            check_indexes.iter().copied().filter(|&index| group.checked_prefixes[index].is_some()).collect_vec()
        };
        let groups = batch
            .iter()
            .map(|group| (group, list_checks(group)))
            .filter(|(_, indexes)| !indexes.is_empty())
            .collect_vec();
        let create_screens = |(side_index, side): (usize, &'a Side)| {
            let tracker = PathTracker::new(side, groups.iter().filter_map(|(group, _)| group.get_class(side_index)));
            let mut selected_lanes = vec![vec![0; side.index.checks.items.len()]; tracker.0.len()];
            for (group, indexes) in &groups {
                if let Some((part, lane)) = group.get_class(side_index).and_then(|class| tracker.locate_class(class)) {
                    indexes.iter().for_each(|&index| selected_lanes[part][index] |= 1 << lane);
                }
            }
            let screens = tracker.0.iter().zip(&selected_lanes).map(|(part, selected_lanes)| {
                let forwardings = part.classes.iter().map(|&class| side.get_forwarding(class)).collect_vec();
                (ViolationScreen::new(&side.index.checks, &part.paths, &forwardings, selected_lanes), Vec::new())
            });
            (screens.collect(), tracker)
        };
        let (screens, trackers) = sides.iter().enumerate().map(create_screens).unzip();
        Self { trackers, screens, forests: sides.iter().map(|side| PathForest::new(side.network())).collect() }
    }

    /// Must follow each change of the failure of `sides`.
    pub(super) fn apply_failure(&mut self, sides: &[FailedSide]) {
        for (side, tracker, screens) in itertools::izip!(sides, &mut self.trackers, &mut self.screens) {
            tracker.apply_failure(side);
            for (part, (screen, suspects)) in tracker.0.iter_mut().zip(screens) {
                *suspects = screen.list_suspects(&mut part.paths, &part.affected_routers, |lane| {
                    side.get_forwarding(part.classes[lane])
                });
            }
        }
    }

    /// Counts the pairs that violate a check with the failure and not without it. With two `sides`, counts only those
    /// that violate it on one of them.
    pub(super) fn check_group(&mut self, sides: &[FailedSide], group: &Group, output: &mut FailureOutput) {
        let is_selected = |index: usize| group.checked_prefixes[index].is_some();
        for (side_index, side) in sides.iter().enumerate() {
            let has_suspects = self.screens[side_index].iter().any(|(_, suspects)| !suspects.is_empty());
            let Some(class) = group.get_class(side_index).filter(|_| has_suspects) else { continue };
            let Some((part, lane)) = self.trackers[side_index].locate_class(class) else { continue };
            let routers = list_lane_routers(&self.screens[side_index][part].1, lane);
            let routers = routers.filter(|&router| side.is_router_live(router)).sorted_unstable().collect_vec();
            if routers.is_empty() {
                continue;
            }
            let (old, new, checks) =
                (side.intact.get_forwarding(class), side.get_forwarding(class), &side.intact.index.checks);
            self.forests[side_index].load_paths(&new, &routers);
            for (index, mut violations) in
                checks.find_violations(&new, &mut self.forests[side_index], &routers, is_selected).violations
            {
                let prefixes = group.checked_prefixes[index].expect("the check is selected");
                remove_shared(&mut violations, (checks, index), &old, &mut self.forests[side_index], Some);
                if let Some(other) = sides.get(1 - side_index) {
                    let other_class = group.get_class(1 - side_index).filter(|_| !group.new_checks.contains(index));
                    let find_counterpart = |router| other_class.and(side.intact.find_counterpart(router));
                    // A violation does not count as prevented if the change removes its router.
                    violations.retain(|violation| side_index == CHANGE || find_counterpart(violation.router).is_some());
                    if let Some(forwarding) = other_class.map(|class| other.get_forwarding(class)) {
                        let forest = &mut self.forests[1 - side_index];
                        remove_shared(
                            &mut violations,
                            (&other.intact.index.checks, index),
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
                    let list_paths = || {
                        let trace_path = |forwarding| checks.trace_violation(index, forwarding, worst.router);
                        [&old, &new].map(|forwarding| list_names(trace_path(forwarding).as_ref(), new.network))
                    };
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
pub(super) fn remove_shared(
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
