//! Measures the harm of each failure and pair that a block visits.

use super::terms::{Sums, Term, TermBuffer};
use super::{DROPPED_RATE, FIRST_LOAD, LOST_ROUTES, Measure, VIOLATIONS, count_measures};
use crate::forwarding::{Forwarding, PathForest};
use crate::sweep::assertions::remove_shared;
use crate::sweep::groups::Group;
use crate::sweep::side::{CHANGE, Side};
use crate::sweep::table_effect::TableEffect;
use crate::sweep::traffic::{forward_rate, list_flows};
use fixedbitset::FixedBitSet;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_engine::{Failure, LaneEffect, LaneMask, PairBlock, PairVisitor, Selection, iterate_lanes};
use metaroute_network::{ArcId, Rate, RouterId};
use std::ops::Range;

/// Returns the number of tables of `group` that matter. Those of covering destinations do only if its packets are followed.
pub(super) fn count_lanes(side: &Side, group: &Group) -> usize {
    let follows_packets = has_checks(group) || !list_group_flows(side, group).is_empty();
    if follows_packets { side.classes.list_table_indexes(Some(group.class)).count() } else { 1 }
}

fn has_checks(group: &Group) -> bool {
    group.checked_prefixes.iter().any(Option::is_some)
}

fn list_group_flows(side: &Side, group: &Group) -> Vec<(RouterId, Rate)> {
    side.index.demands.as_ref().map(|demands| list_flows(demands, group, CHANGE)).unwrap_or_default()
}

/// Routers on the paths of flows, each with the index of a flow. Sorted.
type Visits = Vec<(RouterId, u32)>;

/// One group, with a lane for each of its tables.
struct GroupState<'a> {
    side: &'a Side,
    group: &'a Group,
    lanes: Range<usize>,
    lane_mask: LaneMask,
    intact: Forwarding<'a>,
    flows: Vec<(RouterId, Rate)>,
    intact_visits: Visits,
    /// The other fields describe the state under this failure.
    first_index: Option<usize>,
    /// The visits of the flows that it moves.
    moved_visits: Visits,
    /// The routers that have lost their route, except failed ones.
    lost_routers: Vec<RouterId>,
}

/// Some lanes for each router.
#[derive(Clone, Copy, Default)]
struct RouterLanes {
    /// It has a route with no failure. Only the first lane of a group is set, here and in the next two.
    routed: LaneMask,
    /// It is among the group's `lost_routers`.
    lost: LaneMask,
    origin: LaneMask,
    /// A flow passes it with no failure. All lanes of a group are set, here and in the next.
    visited: LaneMask,
    /// A flow that the first failure has moved passes it.
    moved: LaneMask,
}

pub(super) struct Measurer<'a> {
    side: &'a Side,
    failures: &'a [&'a Failure],
    groups: Vec<GroupState<'a>>,
    /// By lane, like the next three.
    group_indexes: Vec<usize>,
    /// Relative to the intact state.
    first_effects: Vec<TableEffect>,
    /// Those of the visited failure, relative to `first_effects`, and then to the intact state.
    second_effects: Vec<TableEffect>,
    joint_effects: Vec<TableEffect>,
    first_lanes: LaneMask,
    /// The lanes of the groups to which an assertion applies.
    checked_lanes: LaneMask,
    routers: Vec<RouterLanes>,
    /// By failure and group index: what it adds alone.
    single_terms: HashMap<(usize, usize), Vec<Term>>,
    /// By failure: the lanes of the groups for which it has `single_terms`.
    single_lanes: Vec<LaneMask>,
    intact_loads: Vec<Term>,
    /// The terms of single failures, the interactions of the measures that are no loads, and those of loads.
    buffers: [TermBuffer; 3],
    /// Those whose interactions are recorded, unless all are.
    measures: Option<&'a FixedBitSet>,
    sums: Sums,
    terms: Vec<Term>,
    flow_indexes: Vec<u32>,
    forest: PathForest,
}

impl<'a> Measurer<'a> {
    /// `groups` must fit in one block.
    pub(super) fn new(
        side: &'a Side,
        groups: &'a [Group],
        failures: &'a [&'a Failure],
        measures: Option<&'a FixedBitSet>,
    ) -> (Self, PairBlock<'a>) {
        let network = side.network();
        let mut block = PairBlock {
            simulation: &side.classes.simulations[0],
            class_ids: Vec::new(),
            lane_groups: Vec::new(),
            forwarding_lanes: vec![0; network.arc_count()],
        };
        let (mut routers, mut sums) =
            (vec![RouterLanes::default(); network.router_count()], Sums::new(count_measures(network)));
        let (mut group_indexes, mut checked_lanes) = (Vec::new(), 0);
        let create_state = |(group_index, group): (usize, &'a Group)| {
            let lanes = block.class_ids.len()..block.class_ids.len() + count_lanes(side, group);
            let lane_mask = lanes.clone().map(|lane| 1 << lane).sum();
            let tables = side.classes.list_table_indexes(Some(group.class)).take(lanes.len());
            block.class_ids.extend(tables.map(|table_index| side.locate_table(table_index).1));
            block.lane_groups.extend((lanes.len() > 1).then_some(lane_mask));
            group_indexes.resize(lanes.end, group_index);
            checked_lanes |= if has_checks(group) { lane_mask } else { 0 };
            let (intact, flows) = (side.get_forwarding(group.class), list_group_flows(side, group));
            for router in network.list_routers() {
                routers[router.index()].routed |=
                    LaneMask::from(intact.get_route(router) != Selection::Prohibited) << lanes.start;
                if has_checks(group) || !flows.is_empty() {
                    intact
                        .list_next_arcs(router)
                        .iter()
                        .for_each(|arc| block.forwarding_lanes[arc.index()] |= lane_mask);
                }
            }
            intact.tables[0]
                .origins
                .iter()
                .for_each(|origin| routers[origin.router.index()].origin |= 1 << lanes.start);
            for &flow in &flows {
                forward_rate(&intact, flow, |arc, rate| sums.add_term((get_load_measure(arc), rate)));
            }
            let intact_visits = list_visits(&intact, &flows, 0..flows.len() as u32);
            intact_visits.iter().for_each(|(router, _)| routers[router.index()].visited |= lane_mask);
            let (first_index, moved_visits, lost_routers) = Default::default();
            GroupState {
                side,
                group,
                lanes,
                lane_mask,
                intact,
                flows,
                intact_visits,
                first_index,
                moved_visits,
                lost_routers,
            }
        };
        let (groups, mut intact_loads) = (groups.iter().enumerate().map(create_state).collect(), Vec::new());
        sums.take_terms(&mut intact_loads);
        let effects = vec![TableEffect::default(); block.class_ids.len()];
        let measurer = Self {
            side,
            failures,
            groups,
            group_indexes,
            first_effects: effects.clone(),
            second_effects: effects.clone(),
            joint_effects: effects,
            first_lanes: 0,
            checked_lanes,
            routers,
            single_terms: HashMap::default(),
            single_lanes: vec![0; failures.len()],
            intact_loads,
            buffers: Default::default(),
            measures,
            sums,
            terms: Vec::new(),
            flow_indexes: Vec::new(),
            forest: PathForest::new(network),
        };
        (measurer, block)
    }

    /// Returns the loads with no failure, and `buffers`.
    pub(super) fn finish(self) -> (Vec<Term>, [TermBuffer; 3]) {
        (self.intact_loads, self.buffers)
    }

    /// Returns the index of each group that has one of `lanes`.
    fn list_groups(&self, lanes: LaneMask) -> impl Iterator<Item = usize> {
        iterate_lanes(lanes).map(|lane| self.group_indexes[lane]).dedup()
    }

    /// Returns the lanes in which `failure`, which has `effect`, may change a measure.
    #[inline]
    fn find_harmed_lanes(&self, failure: &Failure, effect: &LaneEffect) -> LaneMask {
        let mut harmed_lanes = 0;
        for (router, lanes) in effect.list_routers(self.side.network()) {
            let RouterLanes { visited, moved, lost, .. } = self.routers[router.index()];
            harmed_lanes |= lanes & (visited | moved | lost | self.checked_lanes);
        }
        for &(router, selection, lanes) in &effect.selections {
            if selection == Selection::Prohibited && is_live(failure, router) {
                harmed_lanes |= lanes & self.routers[router.index()].routed;
            }
        }
        let failed = failure.routers.iter().map(|router| self.routers[router.index()]);
        failed.fold(harmed_lanes, |union, lanes| union | lanes.lost | lanes.origin | self.checked_lanes)
    }

    /// Adds to `sums` what `failure`, whose effect is in `second_effects`, changes in one group.
    fn measure_group(&mut self, group_index: usize, failure: &Failure) {
        static NO_FAILURE: Failure = Failure { links: Vec::new(), routers: Vec::new() };
        let (state, network) = (&self.groups[group_index], self.side.network());
        let failures = [state.first_index.map_or(&NO_FAILURE, |index| self.failures[index]), failure];
        self.sums.add_term((LOST_ROUTES, self.count_added_losses(state, failures) * state.group.prefixes.count as i64));

        let second_effects = &self.second_effects[state.lanes.clone()];
        let changed_routers = second_effects.iter().flat_map(|effect| effect.list_routers(network));
        state.find_flows(changed_routers.clone(), &self.routers, &mut self.flow_indexes);
        let is_checked = self.checked_lanes & state.lane_mask != 0;
        if self.flow_indexes.is_empty() && !is_checked {
            return;
        }
        for lane in state.lanes.clone() {
            self.joint_effects[lane].compose_effects([&self.first_effects[lane], &self.second_effects[lane]], network);
        }
        let forwardings = [&self.first_effects, &self.joint_effects].map(|effects| state.apply_effects(effects));
        for (&index, (forwarding, sign)) in itertools::iproduct!(&self.flow_indexes, forwardings.iter().zip([-1, 1])) {
            let add_load = |arc, rate| self.sums.add_term((get_load_measure(arc), sign * rate));
            let delivered_rate = forward_rate(forwarding, state.flows[index as usize], add_load);
            self.sums.add_term((DROPPED_RATE, -sign * delivered_rate));
        }
        if is_checked {
            let mut routers =
                list_upstream_routers(&forwardings[0], changed_routers.chain(failure.routers.iter().copied()));
            for (forwarding, failure, sign) in itertools::izip!(&forwardings, failures, [-1, 1]) {
                routers.retain(|&router| is_live(failure, router) && network.is_router_live(router));
                let count = state.count_violations(forwarding, &routers, &mut self.forest);
                self.sums.add_term((VIOLATIONS, sign * count as i64));
            }
        }
    }

    /// Returns by how much the second of `failures` raises the number of routers that count for [`LOST_ROUTES`].
    fn count_added_losses(&self, state: &GroupState, failures: [&Failure; 2]) -> i64 {
        let keeps_origin = |failures: &[&Failure]| {
            let mut origins = state.intact.tables[0].origins.iter().map(|origin| origin.router);
            origins.any(|router| {
                self.side.network().is_router_live(router) && failures.iter().all(|failure| is_live(failure, router))
            })
        };
        if !keeps_origin(&failures) {
            return if keeps_origin(&failures[..1]) { -(state.lost_routers.len() as i64) } else { 0 };
        }
        let lane = state.lanes.start;
        let was_lost = |router: RouterId| i64::from(self.routers[router.index()].lost >> lane & 1);
        let changes = self.second_effects[lane].selections.iter();
        let changes = changes.filter(|&&(router, _)| failures.iter().all(|failure| is_live(failure, router)));
        let added = changes.map(|&(router, selection)| match selection {
            Selection::Prohibited => i64::from(self.routers[router.index()].routed >> lane & 1),
            _ => -was_lost(router),
        });
        added.sum::<i64>() - failures[1].routers.iter().map(|&router| was_lost(router)).sum::<i64>()
    }
}

impl PairVisitor for Measurer<'_> {
    fn set_first_failures(&mut self, failures: &[(usize, LaneMask, LaneEffect)]) {
        iterate_lanes(std::mem::take(&mut self.first_lanes)).for_each(|lane| self.first_effects[lane].clear());
        for state in &mut self.groups {
            state.moved_visits.drain(..).for_each(|(router, _)| self.routers[router.index()].moved = 0);
            state.lost_routers.drain(..).for_each(|router| self.routers[router.index()].lost = 0);
        }
        for &(failure_index, lanes, ref effect) in failures {
            self.first_lanes |= lanes;
            TableEffect::load_lanes(&mut self.first_effects, effect, lanes);
            let harmed_lanes =
                self.single_lanes[failure_index] | self.find_harmed_lanes(self.failures[failure_index], effect);
            for state in self.groups.iter_mut().filter(|state| state.lane_mask & lanes != 0) {
                state.first_index = Some(failure_index);
                if state.lane_mask & harmed_lanes != 0 {
                    state.record_first_failure(self.failures[failure_index], &self.first_effects, &mut self.routers);
                }
            }
        }
    }

    #[inline]
    fn visit_failure(&mut self, failure_index: usize, lanes: LaneMask, effect: &LaneEffect) {
        let failure = self.failures[failure_index];
        let lanes = lanes & (self.single_lanes[failure_index] | self.find_harmed_lanes(failure, effect));
        if lanes == 0 {
            return;
        }
        let group_indexes: smallvec::SmallVec<[_; 32]> = self.list_groups(lanes).collect();
        let lanes = group_indexes.iter().fold(0, |union, &index| union | self.groups[index].lane_mask);
        TableEffect::load_lanes(&mut self.second_effects, effect, lanes);
        for group_index in group_indexes {
            self.measure_group(group_index, failure);
            let (state, key) = (&self.groups[group_index], (failure_index, group_index));
            if let Some(first_index) = state.first_index {
                let single_terms = self.single_terms.get(&key).into_iter().flatten();
                single_terms.for_each(|&(measure, amount)| self.sums.add_term((measure, -amount)));
                self.sums.take_terms(&mut self.terms);
                let pair = [first_index.min(failure_index), first_index.max(failure_index)];
                self.terms
                    .retain(|&(measure, _)| self.measures.is_none_or(|measures| measures.contains(measure as usize)));
                let (harms, loads) = self.terms.split_at(self.terms.partition_point(|term| term.0 < FIRST_LOAD));
                self.buffers[1].push_terms(pair.map(|index| index as u32), harms);
                self.buffers[2].push_terms(pair.map(|index| index as u32), loads);
            } else {
                self.sums.take_terms(&mut self.terms);
                self.buffers[0].push_terms([failure_index as u32; 2], &self.terms);
                if !self.terms.is_empty() {
                    self.single_terms.insert(key, self.terms.clone());
                    self.single_lanes[failure_index] |= state.lane_mask;
                }
            }
        }
    }
}

impl<'a> GroupState<'a> {
    /// `effects` is by lane.
    fn apply_effects<'b>(&'b self, effects: &'b [TableEffect]) -> Forwarding<'b> {
        let mut forwarding = self.side.get_forwarding(self.group.class);
        forwarding.tables.iter_mut().zip(&effects[self.lanes.clone()]).for_each(|(view, effect)| effect.apply_to(view));
        forwarding
    }

    /// Replaces `indexes` by those of at least the flows that pass one of `routers` under the first failure.
    fn find_flows(&self, routers: impl Iterator<Item = RouterId>, lanes: &[RouterLanes], indexes: &mut Vec<u32>) {
        indexes.clear();
        for router in routers {
            let RouterLanes { visited, moved, .. } = lanes[router.index()];
            for (visits, lanes) in [(&self.intact_visits, visited), (&self.moved_visits, moved)] {
                if lanes & self.lane_mask != 0 {
                    let visits = &visits[visits.partition_point(|visit| visit.0 < router)..];
                    indexes.extend(visits.iter().take_while(|visit| visit.0 == router).map(|&(_, index)| index));
                }
            }
        }
        indexes.sort_unstable();
        indexes.dedup();
    }

    /// Finds the lost routes and the new paths of flows under `failure`, which has `effects` by lane.
    fn record_first_failure(&mut self, failure: &Failure, effects: &[TableEffect], routers: &mut [RouterLanes]) {
        let (lane, mut flow_indexes) = (self.lanes.start, Vec::new());
        for &(router, selection) in &effects[lane].selections {
            if selection == Selection::Prohibited && is_live(failure, router) {
                routers[router.index()].lost |= 1 << lane;
                self.lost_routers.push(router);
            }
        }
        let changed_routers =
            effects[self.lanes.clone()].iter().flat_map(|effect| effect.list_routers(self.intact.network));
        self.find_flows(changed_routers, routers, &mut flow_indexes);
        let visits = list_visits(&self.apply_effects(effects), &self.flows, flow_indexes.into_iter());
        visits.iter().for_each(|(router, _)| routers[router.index()].moved |= self.lane_mask);
        self.moved_visits = visits;
    }

    /// Returns the violations at the sorted `routers` that `forwarding` has and the intact state has not.
    fn count_violations(&self, forwarding: &Forwarding, routers: &[RouterId], forest: &mut PathForest) -> usize {
        let (checks, prefixes) = (&self.side.index.checks, &self.group.checked_prefixes);
        forest.load_paths(forwarding, routers);
        let results = checks.find_violations(forwarding, forest, routers, |index| prefixes[index].is_some());
        let counts = results.violations.into_iter().map(|(index, mut violations)| {
            remove_shared(&mut violations, (checks, index), &self.intact, forest, Some);
            violations.len() * prefixes[index].map_or(0, |prefixes| prefixes.count)
        });
        counts.sum()
    }
}

#[inline]
fn is_live(failure: &Failure, router: RouterId) -> bool {
    failure.routers.binary_search(&router).is_err()
}

#[inline]
fn get_load_measure(arc: ArcId) -> Measure {
    FIRST_LOAD + arc.0
}

fn list_visits(forwarding: &Forwarding, flows: &[(RouterId, Rate)], indexes: impl Iterator<Item = u32>) -> Visits {
    let mut visits = Vec::new();
    for index in indexes {
        visits.push((flows[index as usize].0, index));
        forward_rate(forwarding, flows[index as usize], |arc, _| {
            visits.push((forwarding.network.get_sender(arc), index))
        });
    }
    visits.sort_unstable();
    visits
}

/// Returns `routers` and those whose packets pass one of them, in ascending order.
fn list_upstream_routers(forwarding: &Forwarding, routers: impl Iterator<Item = RouterId>) -> Vec<RouterId> {
    let (network, mut found) = (forwarding.network, HashSet::default());
    let mut routers = routers.filter(|&router| found.insert(router)).collect_vec();
    for position in 0.. {
        let Some(&router) = routers.get(position) else { break };
        let neighbors = forwarding.list_senders_to(router).map(|arc| network.get_receiver(arc));
        routers.extend(neighbors.filter(|&neighbor| found.insert(neighbor)));
    }
    routers.sort_unstable();
    routers
}
