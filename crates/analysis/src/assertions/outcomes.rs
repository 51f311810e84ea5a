//! The outcome and the measures of each path, in lanes.

use super::Checks;
use super::measure::{Measure, SEQUENCE_LIMIT, merge_costs, merge_triggers};
use crate::forwarding::{Forwarding, LanePaths, LaneStep};
use fixedbitset::FixedBitSet;
use metaroute_engine::{LANE_COUNT, LaneMask, iterate_lanes, vectorize};
use metaroute_network::{ArcId, Network, RouterId};
use std::borrow::Borrow;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(crate) struct LaneValues(pub(crate) [u64; LANE_COUNT]);

impl LaneValues {
    /// Replaces the value in each of `lanes` by the result of `compute` for that lane.
    #[inline(always)]
    pub(super) fn update_lanes(&mut self, lanes: LaneMask, compute: impl Fn(usize, u64) -> u64) {
        for (lane, value) in self.0.iter_mut().enumerate() {
            *value = std::hint::select_unpredictable(u64::from(lanes) & 1 << lane != 0, compute(lane, *value), *value);
        }
    }

    #[inline(always)]
    pub(crate) fn find_lanes_over(&self, limit: u64) -> LaneMask {
        let mut lanes = 0u64;
        for (lane, &value) in self.0.iter().enumerate() {
            lanes |= u64::from(value > limit) << lane;
        }
        lanes as LaneMask
    }
}

/// The lanes in which the path of one router has each property.
#[derive(Clone, Copy, Default)]
pub(crate) struct PathMasks {
    /// Every branch delivers the packets.
    pub(crate) delivered: LaneMask,
    /// Like the other masks: this holds on any branch.
    pub(crate) partly_delivered: LaneMask,
    /// The route was learned from a peer or provider.
    upstream: LaneMask,
    pub(crate) valley: LaneMask,
}

#[derive(Clone, Default)]
pub(crate) struct LaneOutcomes {
    /// By router.
    pub(crate) masks: Vec<PathMasks>,
    /// By measure and router. Empty for a measure that is no sum.
    sums: Vec<Vec<LaneValues>>,
    /// By measure: at least the value of any path of the last [`Self::fold_paths`].
    pub(super) maxima: Vec<LaneValues>,
    /// Whether a hop has the worst value of all its parallel links.
    computes_upper_bounds: bool,
}

impl LaneOutcomes {
    /// Returns a copy whose [`Self::fold_paths`] may give the measures higher values than the paths have.
    pub(super) fn to_upper_bounds(&self) -> Self {
        Self { computes_upper_bounds: true, ..self.clone() }
    }

    /// Computes the outcomes of the sorted `paths`. The values of each measure are valid in its `measured_lanes`.
    pub(crate) fn fold_paths<'a, F: Borrow<Forwarding<'a>>>(
        &mut self,
        checks: &Checks,
        paths: &LanePaths,
        measured_lanes: &[LaneMask],
        get_forwarding: impl Fn(usize) -> F,
    ) {
        let visit_members = |step: &LaneStep, visit: &mut dyn FnMut(LaneMask, &[ArcId])| {
            if self.computes_upper_bounds {
                let forwarding = get_forwarding(step.lanes.trailing_zeros() as usize);
                return visit(step.lanes, forwarding.borrow().network.find_arcs(step.receiver, step.sender));
            }
            iterate_lanes(step.lanes)
                .for_each(|lane| visit(1 << lane, &get_forwarding(lane).borrow().list_members(step.arc)));
        };
        self.masks.resize(paths.routers.len(), PathMasks::default());
        let masks = &mut self.masks[..];
        let set_masks = |masks: &mut PathMasks, lanes: LaneMask, values: [LaneMask; 4]| {
            let targets = [&mut masks.delivered, &mut masks.partly_delivered, &mut masks.upstream, &mut masks.valley];
            targets.into_iter().zip(values).for_each(|(target, value)| *target = *target & !lanes | value & lanes);
        };
        for &(router, lanes) in &paths.roots {
            set_masks(&mut masks[router.index()], lanes, [0; 4]);
            for lane in iterate_lanes(lanes & paths.routers[router.index()].originated) {
                let [delivered, upstream] = describe_origin(get_forwarding(lane).borrow(), router).map(to_mask);
                set_masks(&mut masks[router.index()], 1 << lane, [delivered, delivered, upstream, 0]);
            }
        }
        self.sums.resize(checks.measures.len(), Vec::new());
        self.maxima.clear();
        for ((measure, _), mixed_arcs, sums, &lanes) in
            itertools::izip!(&checks.measures, &checks.measure_mixed_arcs, &mut self.sums, measured_lanes)
        {
            let mut maxima = LaneValues::default();
            match measure {
                // There always is one such measure.
                Measure::Valley(triggers) => {
                    let mut valley_lanes = 0;
                    for step in paths.steps() {
                        let PathMasks { delivered, partly_delivered, upstream, valley } = masks[step.sender.index()];
                        let [mut first, mut second] = triggers[step.arc.index()].map(to_mask);
                        if mixed_arcs.contains(step.arc.index()) {
                            visit_members(step, &mut |lanes, members| {
                                let merged = merge_triggers(triggers, members).map(|is_set| to_mask(is_set) & lanes);
                                (first, second) = (first | merged[0], second | merged[1]);
                            });
                        }
                        let valley = valley | upstream & second;
                        let (own, later_lanes) = (&mut masks[step.receiver.index()], step.later_lanes);
                        let values = [
                            delivered & (own.delivered | !later_lanes),
                            partly_delivered | own.partly_delivered & later_lanes,
                            upstream | first | own.upstream & later_lanes,
                            valley | own.valley & later_lanes,
                        ];
                        set_masks(own, step.lanes, values);
                        valley_lanes |= valley & step.lanes;
                    }
                    maxima = measure_valleys(valley_lanes);
                }
                Measure::Sum(costs) if lanes != 0 => {
                    let compute_mixed_costs = |step: &LaneStep| {
                        let mut values = LaneValues::default();
                        visit_members(&LaneStep { lanes: step.lanes & lanes, ..*step }, &mut |lanes, members| {
                            let cost = merge_costs(costs, members);
                            values.update_lanes(lanes, |_, _| cost);
                        });
                        values
                    };
                    maxima = sum_costs(paths, costs, (mixed_arcs, &compute_mixed_costs), lanes, sums);
                }
                Measure::Sum(_) => {}
            }
            self.maxima.push(maxima);
        }
    }

    #[inline(always)]
    pub(super) fn copy_router(&mut self, source: &Self, router: RouterId) {
        self.masks[router.index()] = source.masks[router.index()];
        for (sums, source) in self.sums.iter_mut().zip(&source.sums) {
            if let Some(values) = source.get(router.index()) {
                sums[router.index()] = *values;
            }
        }
    }

    /// Returns the values of the measure at `index` on the paths of `router`. A valley-free path has the limit.
    #[inline(always)]
    pub(crate) fn get_values(&self, index: usize, router: RouterId) -> LaneValues {
        match index {
            Checks::LEAK_INDEX => measure_valleys(self.masks[router.index()].valley),
            _ => self.sums[index][router.index()],
        }
    }
}

/// Returns whether the packets that end at `router` are delivered, and whether its route counts as one from upstream.
fn describe_origin(forwarding: &Forwarding, router: RouterId) -> [bool; 2] {
    [forwarding.delivers_at(router), forwarding.tables[0].find_origin(router).is_some_and(|origin| origin.is_upstream)]
}

#[inline(always)]
fn to_mask(is_set: bool) -> LaneMask {
    LaneMask::from(is_set).wrapping_neg()
}

#[inline(always)]
fn measure_valleys(lanes: LaneMask) -> LaneValues {
    let mut values = LaneValues([SEQUENCE_LIMIT; LANE_COUNT]);
    values.update_lanes(lanes, |_, value| value + 1);
    values
}

/// Returns at least the highest sum in any of `lanes`. It keeps one number for each router, which stays in the cache.
pub(super) fn bound_sums(
    paths: &LanePaths,
    network: &Network,
    mixed_arcs: &FixedBitSet,
    costs: &[u64],
    lanes: LaneMask,
) -> u64 {
    let mut bounds = vec![0u64; paths.routers.len()];
    for step in paths.steps() {
        let cost = match mixed_arcs.contains(step.arc.index()) {
            true => merge_costs(costs, network.find_arcs(step.receiver, step.sender)),
            false => costs[step.arc.index()],
        };
        let sum = bounds[step.sender.index()].saturating_add(cost);
        let bound = &mut bounds[step.receiver.index()];
        *bound = std::hint::select_unpredictable(step.lanes & lanes != 0, sum, 0).max(*bound);
    }
    bounds.into_iter().max().unwrap_or(0)
}

/// Returns the highest sum in each of `lanes`.
fn sum_costs(
    paths: &LanePaths,
    costs: &[u64],
    (mixed_arcs, compute_mixed_costs): (&FixedBitSet, &dyn Fn(&LaneStep) -> LaneValues),
    lanes: LaneMask,
    sums: &mut Vec<LaneValues>,
) -> LaneValues {
    sums.resize(paths.routers.len(), LaneValues::default());
    vectorize(
        #[inline(always)]
        || {
            let (sums, mut maxima) = (&mut sums[..], LaneValues::default());
            for &(router, lanes) in &paths.roots {
                sums[router.index()].update_lanes(lanes, |_, _| 0);
            }
            for step in paths.steps() {
                if step.lanes & lanes != 0 {
                    let (mut values, cost) = (sums[step.sender.index()], costs[step.arc.index()]);
                    if mixed_arcs.contains(step.arc.index()) {
                        let costs = compute_mixed_costs(step);
                        values.update_lanes(LaneMask::MAX, |lane, value| value.saturating_add(costs.0[lane]));
                    } else {
                        values.update_lanes(LaneMask::MAX, |_, value| value.saturating_add(cost));
                    }
                    if step.later_lanes != 0 {
                        let earlier = &sums[step.receiver.index()];
                        values.update_lanes(step.later_lanes, |lane, value| value.max(earlier.0[lane]));
                    }
                    sums[step.receiver.index()].update_lanes(step.lanes, |lane, _| values.0[lane]);
                    maxima.update_lanes(step.lanes, |lane, maximum| maximum.max(values.0[lane]));
                }
            }
            maxima
        },
    )
}
