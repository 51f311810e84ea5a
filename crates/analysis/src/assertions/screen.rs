//! Excludes, in lanes, most of the changed paths that violate no check.

use super::Checks;
use super::check::Test;
use super::outcomes::LaneOutcomes;
use crate::forwarding::{Forwarding, LanePaths, RouterLanes};
use itertools::Itertools;
use metaroute_engine::{LaneMask, iterate_lanes, vectorize};

pub(crate) struct ViolationScreen<'a> {
    checks: &'a Checks,
    intact: LaneOutcomes,
    /// Equal to `intact` between calls.
    outcomes: LaneOutcomes,
    /// By router: the lanes in which any change may be a violation, and those in which a drop may be.
    watched_lanes: Vec<[LaneMask; 2]>,
    /// By measure, like `limits`.
    measured_lanes: Vec<LaneMask>,
    /// The lowest limit of all, and that of each router.
    limits: Vec<(u64, Vec<u64>)>,
}

impl<'a> ViolationScreen<'a> {
    /// `paths` must just have loaded `forwardings`. `selected_lanes` is by check.
    pub(crate) fn new(
        checks: &'a Checks,
        paths: &LanePaths,
        forwardings: &[Forwarding],
        selected_lanes: &[LaneMask],
    ) -> Self {
        let (measured_lanes, mut intact) = (checks.list_measured_lanes(selected_lanes), LaneOutcomes::default());
        intact.fold_paths(checks, paths, &measured_lanes, |lane| &forwardings[lane]);
        let mut watched_lanes = vec![[0; 2]; paths.routers.len()];
        for &index in checks.unmeasured_indexes.iter().filter(|&&index| selected_lanes[index] != 0) {
            let (check, lanes) = (&checks.items[index], selected_lanes[index]);
            let (kind, lanes) = match &check.test {
                Test::Reachable { is_expected: true } => (1, lanes),
                Test::Origin(is_allowed) => {
                    let list_origins = |lane: usize| forwardings[lane].tables.iter().flat_map(|view| view.origins);
                    let has_other_origin =
                        |&lane: &usize| list_origins(lane).any(|origin| !is_allowed[origin.router.index()]);
                    (0, iterate_lanes(lanes).filter(has_other_origin).map(|lane| 1 << lane).sum())
                }
                _ => (0, lanes),
            };
            check.routers.iter().for_each(|&router| watched_lanes[router.index()][kind] |= lanes);
        }
        let limits = checks.measures.iter().map(|(_, sets)| {
            let mut limits = vec![u64::MAX; paths.routers.len()];
            for &(limit, index) in
                sets.iter().filter_map(|set| set.iter().find(|&&(_, index)| selected_lanes[index] != 0))
            {
                checks.items[index].routers.iter().for_each(|&id| limits[id.index()] = limit.min(limits[id.index()]));
            }
            (limits.iter().copied().min().unwrap_or(u64::MAX), limits)
        });
        Self {
            checks,
            outcomes: intact.to_upper_bounds(),
            intact,
            watched_lanes,
            measured_lanes,
            limits: limits.collect_vec(),
        }
    }

    /// Returns a part of `changed_routers` that has all their violations. `paths` must differ from the intact ones only
    /// at those routers.
    pub(crate) fn list_suspects<'b>(
        &mut self,
        paths: &mut LanePaths,
        changed_routers: &[RouterLanes],
        get_forwarding: impl Fn(usize) -> Forwarding<'b>,
    ) -> Vec<RouterLanes> {
        paths.sort_paths(changed_routers);
        let outcomes = &mut self.outcomes;
        outcomes.fold_paths(self.checks, paths, &self.measured_lanes, get_forwarding);
        let mut suspects = Vec::new();
        vectorize(
            #[inline(always)]
            || {
                let mut exceeded_indexes = Vec::new();
                for (index, (limit, _)) in self.limits.iter().enumerate() {
                    let lanes = outcomes.maxima[index].find_lanes_over(*limit) & self.measured_lanes[index];
                    exceeded_indexes.extend((lanes != 0).then_some(index));
                }
                for &(router, changed_lanes) in changed_routers {
                    let [mut lanes, reachable_lanes] = self.watched_lanes[router.index()];
                    lanes |= reachable_lanes & !outcomes.masks[router.index()].delivered;
                    for &index in &exceeded_indexes {
                        let limit = self.limits[index].1[router.index()];
                        lanes |= outcomes.get_values(index, router).find_lanes_over(limit) & self.measured_lanes[index];
                    }
                    if lanes & changed_lanes != 0 {
                        suspects.push((router, lanes & changed_lanes));
                    }
                    outcomes.copy_router(&self.intact, router);
                }
            },
        );
        suspects
    }
}
