//! Runs the checks on all routers, for up to [`LANE_COUNT`] packet classes at once.

use super::check::{Check, Checks, Margins, Test, Violation};
use super::measure::Measure;
use super::outcomes::{LaneOutcomes, LaneValues, bound_sums};
use crate::forwarding::{ArcIndex, Forwarding, LanePaths, RouterLanes};
use itertools::Itertools;
use metaroute_engine::{LANE_COUNT, LaneMask, iterate_lanes, vectorize};
use metaroute_network::RouterId;
use std::{cmp::Reverse, sync::Arc};

/// The violations of one check.
#[derive(Clone, Copy)]
pub(crate) struct LaneViolations<'a> {
    /// Not empty. Each router occurs once, with at least one lane.
    pub(crate) routers: &'a [RouterLanes],
    /// For `max`, the outcomes with the index of its measure.
    sums: Option<(&'a LaneOutcomes, usize)>,
}

impl LaneViolations<'_> {
    /// Returns each lane that has violations, with their number and the worst.
    pub(crate) fn summarize_lanes(self) -> impl Iterator<Item = (usize, usize, Violation)> {
        let (violated, counts, routers, values) = vectorize(
            #[inline(always)]
            || {
                let mut maxima = LaneValues::default();
                if let Some((outcomes, index)) = self.sums {
                    for &(router, lanes) in self.routers {
                        let values = outcomes.get_values(index, router);
                        maxima.update_lanes(lanes, |lane, maximum| maximum.max(values.0[lane]));
                    }
                }
                let (mut violated, mut counts, mut routers) = (0, [0u32; LANE_COUNT], [RouterId(u32::MAX); LANE_COUNT]);
                for &(router, lanes) in self.routers {
                    let mut worst = lanes;
                    if let Some((outcomes, index)) = self.sums {
                        let mut gaps = outcomes.get_values(index, router);
                        gaps.update_lanes(lanes, |lane, value| value ^ maxima.0[lane]);
                        worst &= !gaps.find_lanes_over(0);
                    }
                    violated |= lanes;
                    for lane in 0..LANE_COUNT {
                        counts[lane] += lanes >> lane & 1;
                        routers[lane] = routers[lane].min(RouterId(router.0 | (worst >> lane & 1).wrapping_sub(1)));
                    }
                }
                (violated, counts, routers, maxima.0)
            },
        );
        iterate_lanes(violated).map(move |lane| {
            (lane, counts[lane] as usize, Violation { value: Reverse(values[lane]), router: routers[lane] })
        })
    }

    pub(crate) fn list_violations(self, lane: usize) -> Vec<Violation> {
        let get_value = |router| self.sums.map_or(0, |(outcomes, index)| outcomes.get_values(index, router).0[lane]);
        let routers = self.routers.iter().filter(|(_, lanes)| lanes >> lane & 1 != 0);
        routers.map(|&(router, _)| Violation { value: Reverse(get_value(router)), router }).collect()
    }
}

/// A reusable buffer for one set of checks.
pub(crate) struct LaneChecker<'a> {
    checks: &'a Checks,
    /// The checks without a measure. Those that avoid the same routers are adjacent.
    unmeasured_indexes: Vec<usize>,
    paths: LanePaths<'a>,
    outcomes: LaneOutcomes,
    /// If false, a sum that is far below all its limits is not computed, and its margin is meaningless.
    pub(crate) needs_margins: bool,
}

impl<'a> LaneChecker<'a> {
    pub(crate) fn new(checks: &'a Checks, arcs: &'a ArcIndex) -> Self {
        let get_avoided_set = |&index: &usize| match &checks.items[index].test {
            Test::Avoid(set) => Some(Arc::as_ptr(set)),
            _ => None,
        };
        let unmeasured_indexes = checks.unmeasured_indexes.iter().copied().sorted_by_key(get_avoided_set).collect();
        Self {
            checks,
            unmeasured_indexes,
            paths: LanePaths::new(arcs),
            outcomes: LaneOutcomes::default(),
            needs_margins: true,
        }
    }

    /// Runs each check in its `selected_lanes` of `forwardings`, and visits the index of each violated one.
    pub(crate) fn check_lanes(
        &mut self,
        forwardings: &[Forwarding],
        selected_lanes: &[LaneMask],
        mut visit: impl FnMut(usize, LaneViolations),
    ) -> Vec<Margins> {
        self.paths.load_paths(forwardings);
        let mut measured_lanes = self.checks.list_measured_lanes(selected_lanes);
        for ((measure, sets), lanes) in
            self.checks.measures.iter().zip(&mut measured_lanes).filter(|_| !self.needs_margins)
        {
            let bounds = sets.iter().flatten().filter(|&&(_, index)| selected_lanes[index] != 0);
            if let (Measure::Sum(costs), Some(&(limit, _))) = (measure, bounds.min())
                && bound_sums(&self.paths, forwardings[0].network, &self.checks.mixed_arcs, costs, *lanes) <= limit
            {
                *lanes = 0;
            }
        }
        self.outcomes.fold_paths(self.checks, &self.paths, &measured_lanes, |lane| &forwardings[lane]);
        let mut visit = |index, violations: LaneViolations| {
            if !violations.routers.is_empty() {
                visit(index, violations);
            }
        };
        self.check_routers(forwardings, selected_lanes, &mut visit);
        let mut margins = vec![Margins::from_elem(Some(u64::MAX), measured_lanes.len()); forwardings.len()];
        (0..measured_lanes.len()).for_each(|index| self.check_bounds(index, selected_lanes, &mut margins, &mut visit));
        margins
    }

    fn check_routers(
        &mut self,
        forwardings: &[Forwarding],
        selected_lanes: &[LaneMask],
        visit: &mut dyn FnMut(usize, LaneViolations),
    ) {
        let (paths, masks) = (&mut self.paths, &self.outcomes.masks);
        let origins = paths.roots.iter().map(|&(router, _)| (router, paths.routers[router.index()].originated));
        let origins = origins.filter(|&(_, lanes)| lanes != 0).collect_vec();
        let (mut routers, mut crossing, mut crossed_set, mut candidates) = (Vec::new(), Vec::new(), None, None);
        for &index in self.unmeasured_indexes.iter().filter(|&&index| selected_lanes[index] != 0) {
            let (check, lanes) = (&self.checks.items[index], selected_lanes[index]);
            match &check.test {
                Test::Reachable { is_expected: true } => {
                    check.select_lanes(&mut routers, |id| lanes & !masks[id].delivered)
                }
                Test::Reachable { is_expected: false } => {
                    check.select_lanes(&mut routers, |id| lanes & masks[id].partly_delivered)
                }
                Test::Prohibited => check.select_lanes(&mut routers, |id| lanes & paths.routers[id].routed),
                Test::UnreachableWithoutRoute => check
                    .select_lanes(&mut routers, |id| lanes & masks[id].partly_delivered & !paths.routers[id].routed),
                Test::Discarded => {
                    let list_other_lanes = |&(router, ends): &(RouterId, LaneMask)| {
                        let is_other =
                            |&lane: &usize| forwardings[lane].find_outcome(router) != crate::PacketOutcome::Discarded;
                        (
                            router,
                            metaroute_engine::iterate_lanes(lanes & ends).filter(is_other).map(|lane| 1 << lane).sum(),
                        )
                    };
                    routers.splice(.., paths.roots.iter().map(list_other_lanes));
                    paths.add_subtrees(&mut routers, None);
                    check.retain_lanes(&mut routers, lanes);
                }
                Test::Origin(is_allowed) => {
                    let others = origins.iter().filter(|&&(router, _)| !is_allowed[router.index()]);
                    let remove_dead_ends = |&(router, originated): &(RouterId, LaneMask)| {
                        let ends = metaroute_engine::iterate_lanes(lanes & originated);
                        (
                            router,
                            ends.filter(|&lane| !forwardings[lane].is_dead_end(router)).map(|lane| 1 << lane).sum(),
                        )
                    };
                    routers.splice(.., others.map(remove_dead_ends));
                    paths.add_subtrees(&mut routers, None);
                    check.retain_lanes(&mut routers, lanes);
                }
                Test::Avoid(set) => {
                    if crossed_set.replace(Arc::as_ptr(set)) != Some(Arc::as_ptr(set)) {
                        set.find_crossing_lanes(paths, &mut crossing);
                    }
                    routers.clone_from(&crossing);
                    check.retain_lanes(&mut routers, lanes);
                }
                _ => unreachable!("the check reads a measure or both versions"),
            }
            visit(index, LaneViolations { routers: &routers, sums: None });
            if let Test::Avoid(set) = &check.test
                && !routers.is_empty()
            {
                let candidates = candidates.get_or_insert_with(|| {
                    let lanes = forwardings.iter().zip(0..).flat_map(|(forwarding, lane)| {
                        forwarding.candidates.iter().map(move |origin| ((origin.router, origin.is_upstream), 1 << lane))
                    });
                    lanes
                        .into_grouping_map()
                        .reduce(|lanes: LaneMask, _, other| lanes | other)
                        .into_iter()
                        .sorted()
                        .collect_vec()
                });
                check.retain_lanes(&mut routers, selected_lanes[index + 1]);
                set.remove_avoidable(forwardings[0].network, candidates.iter().copied(), &mut routers);
                visit(index + 1, LaneViolations { routers: &routers, sums: None });
            }
        }
    }

    fn check_bounds(
        &self,
        measure_index: usize,
        selected_lanes: &[LaneMask],
        margins: &mut [Margins],
        visit: &mut dyn FnMut(usize, LaneViolations),
    ) {
        let (outcomes, is_sum, mut routers) = (&self.outcomes, measure_index != Checks::LEAK_INDEX, Vec::new());
        for set in &self.checks.measures[measure_index].1 {
            let bounds = set.iter().filter(|&&(_, index)| selected_lanes[index] != 0);
            let (check, mut maxima) = (&self.checks.items[set[0].1], outcomes.maxima[measure_index]);
            if bounds.clone().any(|&(limit, index)| maxima.find_lanes_over(limit) & selected_lanes[index] != 0) {
                maxima = vectorize(
                    #[inline(always)]
                    || {
                        let mut maxima = LaneValues::default();
                        for &router in &*check.routers {
                            let values = outcomes.get_values(measure_index, router);
                            maxima.update_lanes(LaneMask::MAX, |lane, maximum| maximum.max(values.0[lane]));
                        }
                        maxima
                    },
                );
            }
            let mut bounded_lanes = 0;
            for &(limit, index) in bounds {
                for lane in iterate_lanes(selected_lanes[index] & !bounded_lanes) {
                    let margin = &mut margins[lane][measure_index];
                    *margin = limit.checked_sub(maxima.0[lane]).min(*margin);
                }
                bounded_lanes |= selected_lanes[index];
                let lanes = maxima.find_lanes_over(limit) & selected_lanes[index];
                if lanes == 0 {
                    continue;
                }
                vectorize(
                    #[inline(always)]
                    || {
                        check.select_lanes(
                            &mut routers,
                            #[inline(always)]
                            |id| match is_sum {
                                true => {
                                    lanes
                                        & outcomes
                                            .get_values(measure_index, RouterId::from_index(id))
                                            .find_lanes_over(limit)
                                }
                                false => lanes & outcomes.masks[id].valley & self.paths.routers[id].routed,
                            },
                        )
                    },
                );
                visit(index, LaneViolations { routers: &routers, sums: is_sum.then_some((outcomes, measure_index)) });
            }
        }
    }
}

impl Checks {
    /// Returns the lanes in which each measure has a bound. `selected_lanes` is by check.
    pub(crate) fn list_measured_lanes(&self, selected_lanes: &[LaneMask]) -> Vec<LaneMask> {
        let measures = self.measures.iter().map(|(_, sets)| sets.iter().flatten());
        measures.map(|bounds| bounds.fold(0, |lanes, &(_, index)| lanes | selected_lanes[index])).collect()
    }
}

impl Check {
    /// Sets `routers` to the checked ones for which `get_lanes` returns any.
    #[inline(always)]
    fn select_lanes(&self, routers: &mut Vec<RouterLanes>, get_lanes: impl Fn(usize) -> LaneMask) {
        routers.clear();
        for &router in &*self.routers {
            let lanes = get_lanes(router.index());
            if lanes != 0 {
                routers.push((router, lanes));
            }
        }
    }

    /// Keeps the checked `routers`, in `lanes`.
    fn retain_lanes(&self, routers: &mut Vec<RouterLanes>, lanes: LaneMask) {
        let mut count = 0;
        for index in 0..routers.len() {
            let (router, lanes) = (routers[index].0, routers[index].1 & lanes);
            routers[count] = (router, lanes);
            count += usize::from((lanes != 0) & self.is_router_checked[router.index()]);
        }
        routers.truncate(count);
    }
}

#[cfg(test)]
mod tests;
