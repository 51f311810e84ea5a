//! Runs every pair of failures that can [interact](super::footprints) in a lane. See `journal/two-failures.md`.
//!
//! In each lane, the failure with the larger footprint comes first. All of its partners continue from its state, so a pair costs
//! what its smaller failure changes.

use super::footprints::Footprints;
use super::rounds::Task;
use super::runner::Runner;
use super::{Effect, Failure};
use crate::simd::LaneMask;
use crate::ties::{TieUpdate, Ties};
use crate::{ClassId, Selection, Simulation, Table};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, RouterId};

/// First failures with this many partners move many paths, so the sizes of those are estimated again.
const MIN_RESAMPLED_PARTNER_COUNT: usize = 1000;

/// What one failure changes in the lanes of a [`PairBlock`].
#[derive(Clone, Default)]
pub struct LaneEffect {
    /// Sorted by router. Failed routers have lost all their routes.
    pub selections: Vec<(RouterId, Selection, LaneMask)>,
    /// The arcs that become a tie or cease to be one, sorted by receiver.
    pub ties: Vec<(ArcId, LaneMask)>,
    /// The routers that start or cease to discard, sorted.
    pub discards: Vec<(RouterId, LaneMask)>,
}

impl LaneEffect {
    /// Returns the routers that may forward otherwise. One may repeat.
    #[inline]
    pub fn list_routers(&self, network: &Network) -> impl Iterator<Item = (RouterId, LaneMask)> {
        let receivers = self.ties.iter().map(|&(arc, lanes)| (network.get_receiver(arc), lanes));
        let routers = self.selections.iter().map(|&(router, _, lanes)| (router, lanes));
        routers.chain(receivers).chain(self.discards.iter().copied())
    }
}

/// Receives the effects of [`PairBlock::visit_pairs`]. A failure is an index into the failures of that call.
pub trait PairVisitor {
    /// Replaces the first failures, of which there are none at the start. Their lanes are disjoint, and their effects are
    /// relative to the intact state.
    fn set_first_failures(&mut self, failures: &[(usize, LaneMask, LaneEffect)]);

    /// `effect` is relative to the state under the first failure of each of `lanes`.
    fn visit_failure(&mut self, failure_index: usize, lanes: LaneMask, effect: &LaneEffect);
}

/// One class in each lane. A class may repeat.
pub struct PairBlock<'a> {
    /// It must pass [`crate::Model::has_local_failures`].
    pub simulation: &'a Simulation,
    pub class_ids: Vec<ClassId>,
    /// Disjoint sets of lanes that always have the same failures, because the same packets match all of their tables.
    pub lane_groups: Vec<LaneMask>,
    /// By arc: the lanes whose packets it carries with no failure. Lanes whose paths do not matter may be missing.
    pub forwarding_lanes: Vec<LaneMask>,
}

impl PairBlock<'_> {
    /// Visits each of `failures` alone in all lanes. Then visits each pair once in each lane in which it can interact.
    pub fn visit_pairs(&self, failures: &[&Failure], visitor: &mut impl PairVisitor) {
        let (network, mut runner) =
            (self.simulation.model().network(), Runner::new(self.simulation, &self.class_ids, 1, None));
        let (all_lanes, mut state) = (runner.get_class_lanes(), LaneState::new(self));
        let mut effects = vec![Effect::default(); failures.len()];

        runner.records_reranked_routers = true;
        runner.run_group(failures, (0..failures.len()).map(|index| (index, all_lanes)), &mut effects);
        runner.records_reranked_routers = false;
        let mut single_effects = vec![LaneEffect::default(); failures.len()];
        for (index, single_effect) in single_effects.iter_mut().enumerate() {
            runner.finish_effect(failures[index], all_lanes, &mut effects[index]);
            state.take_effect(&mut effects[index], single_effect);
            visitor.visit_failure(index, all_lanes, single_effect);
        }
        let reranked_routers = effects.iter().map(|effect| &effect.reranked_routers[..]);
        let mut footprints = Footprints::new(self, failures, single_effects.iter().zip(reranked_routers));

        for (failure_index, failure) in failures.iter().enumerate() {
            let task = Task { failure_index, lanes: footprints.find_lanes(failure_index), first_lane: 0 };
            runner.planner.queue_task(task, failure.list_arcs(network), |lanes| self.extend_lanes(lanes));
        }
        let mut effect = LaneEffect::default();
        for tasks in runner.planner.take_rounds() {
            let partners = footprints.list_partners(tasks.iter().map(|task| (task.failure_index, task.lanes)));
            if partners.is_empty() {
                continue;
            }
            runner.enter_failures(failures, &tasks, &mut effects);
            // The block now has these failures, so only the effects of the first pass are relative to the intact state.
            let select_effect = |task: &Task| {
                effects[task.failure_index].clear();
                (task.failure_index, task.lanes, select_lanes(&single_effects[task.failure_index], task.lanes))
            };
            let firsts = tasks.iter().map(select_effect).collect_vec();
            firsts.iter().for_each(|(.., effect)| state.toggle_bits(effect));
            visitor.set_first_failures(&firsts);
            let intact_planner = (partners.len() >= MIN_RESAMPLED_PARTNER_COUNT).then(|| runner.resample_paths());
            runner.run_group(failures, partners.iter().copied(), &mut effects);
            intact_planner.into_iter().for_each(|planner| runner.planner = planner);
            for (index, lanes) in partners {
                runner.finish_effect(failures[index], lanes, &mut effects[index]);
                state.take_effect(&mut effects[index], &mut effect);
                visitor.visit_failure(index, lanes, &effect);
            }
            firsts.iter().for_each(|(.., effect)| state.toggle_bits(effect));
            runner.leave_failures();
        }
    }

    /// Returns `lanes` and the other lanes of their groups.
    #[inline]
    pub(super) fn extend_lanes(&self, lanes: LaneMask) -> LaneMask {
        self.lane_groups.iter().filter(|&group| group & lanes != 0).fold(lanes, |union, group| union | group)
    }

    /// Returns the routers that originate the destinations of each lane.
    pub(super) fn list_origins(&self) -> Vec<(RouterId, LaneMask)> {
        let (network, classes) = (self.simulation.model().network(), self.simulation.classes());
        let lanes = self.class_ids.iter().enumerate().flat_map(|(lane, &class)| {
            let destinations = classes.get_destinations(class).iter().unique_by(|&&id| network.get_origin_set(id));
            destinations.flat_map(|&id| network.get_originations(id)).map(move |origin| (origin.router, 1 << lane))
        });
        lanes.into_grouping_map().reduce(|union, _, lanes| union | lanes).into_iter().collect()
    }
}

fn select_lanes(effect: &LaneEffect, lanes: LaneMask) -> LaneEffect {
    let mut effect = effect.clone();
    let restrict_lanes = |own: &mut LaneMask| {
        *own &= lanes;
        *own != 0
    };
    effect.selections.retain_mut(|(.., lanes)| restrict_lanes(lanes));
    effect.ties.retain_mut(|(_, lanes)| restrict_lanes(lanes));
    effect.discards.retain_mut(|(_, lanes)| restrict_lanes(lanes));
    effect
}

/// The ties and discards of a block under its first failures.
struct LaneState<'a> {
    simulation: &'a Simulation,
    /// By bit.
    tie_lanes: Vec<LaneMask>,
    /// By router.
    discard_lanes: Vec<LaneMask>,
}

impl<'a> LaneState<'a> {
    fn new(block: &PairBlock<'a>) -> Self {
        let (simulation, network) = (block.simulation, block.simulation.model().network());
        let collect_lanes = |length, get_bits: fn(&Table) -> &Ties| {
            let mut lanes = vec![0; length];
            for (lane, &class) in block.class_ids.iter().enumerate() {
                get_bits(simulation.get_table(class)).list_bits().for_each(|bit| lanes[bit as usize] |= 1 << lane);
            }
            lanes
        };
        let tie_lanes = collect_lanes(network.arc_count(), |table| &table.ties);
        Self { simulation, tie_lanes, discard_lanes: collect_lanes(network.router_count(), |table| &table.discards) }
    }

    /// Applies `effect`, or reverts it.
    fn toggle_bits(&mut self, effect: &LaneEffect) {
        for &(arc, lanes) in &effect.ties {
            let bit = self.simulation.graph.format.bundles.find_bit(arc).expect("a tie is in a bundle");
            self.tie_lanes[bit as usize] ^= lanes;
        }
        effect.discards.iter().for_each(|&(router, lanes)| self.discard_lanes[router.index()] ^= lanes);
    }

    /// Moves the finished `effect` into `target`.
    fn take_effect(&self, effect: &mut Effect, target: &mut LaneEffect) {
        let (network, bundles) = (self.simulation.model().network(), &self.simulation.graph.format.bundles);
        let changes = effect.changes.iter().filter(|change| change.lanes != 0);
        target.selections.clear();
        target
            .selections
            .extend(changes.map(|change| {
                (change.router, Selection::from_slot(network, change.router, change.slot), change.lanes)
            }));
        target.ties.clear();
        target
            .ties
            .extend(list_toggles(&effect.ties, &self.tie_lanes).map(|(bit, lanes)| (bundles.get_arc(bit), lanes)));
        target.discards.clear();
        let discards = list_toggles(&effect.discards, &self.discard_lanes);
        target.discards.extend(discards.map(|(bit, lanes)| (RouterId(bit), lanes)));
        effect.clear();
    }
}

/// Returns each bit with the lanes in which its first update differs from `set_lanes`, which is by bit.
fn list_toggles(updates: &[TieUpdate], set_lanes: &[LaneMask]) -> impl Iterator<Item = (u32, LaneMask)> {
    updates.chunk_by(|left, right| left.bit == right.bit).filter_map(|updates| {
        let old = set_lanes[updates[0].bit as usize];
        let new =
            updates.iter().rev().fold(old, |lanes, update| lanes & !update.lanes | update.tied_lanes & update.lanes);
        (old != new).then_some((updates[0].bit, old ^ new))
    })
}

impl Effect {
    /// Keeps `reranked_routers`.
    fn clear(&mut self) {
        self.changes.clear();
        self.ties.clear();
        self.discards.clear();
    }
}
