//! Chooses the classes that start from empty tables instead of being repaired, and the blocks that need no phases.
//!
//! A router costs the same for one lane as for all. So a class that has lost its routes at many routers, where the others
//! of its block have not, costs less if it *restarts* in a full block of such classes. See `journal/shard-repair.md`.

use super::context::Context;
use super::plan::BlockBase;
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use itertools::Itertools;
use metaroute_network::ArcId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The cost of one class in a full block that starts from empty tables, on all shards together.
const RESTART_COST: u32 = 4096;
/// A repair costs this many times as much as a run from empty tables, at the routers that it changes.
const REPAIR_FACTOR: u64 = 5;
/// The routes that a returned arc improves are not known in advance. They are assumed to be at routers with this many arcs.
const ARCS_PER_RETURNED_ARC: u64 = 32;
/// The routers that select an opened arc are assumed to do so in one lane of this many.
const OPENED_ARC_FACTOR: u64 = 2;
/// Below this cost, the phases take more time in round trips than they save.
const MIN_PHASED_COST: u64 = 2 * LANE_COUNT as u64 * RESTART_COST as u64;
/// The same holds for one block below this cost, however many such blocks there are. See `journal/small-repairs.md`.
const MIN_PHASED_BLOCK_COST: u32 = LANE_COUNT as u32 * RESTART_COST / 4;

/// What some shards expect the repair of each class to cost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairCosts {
    /// By block and lane. A block without costs is omitted.
    pub(super) lane_costs: BTreeMap<usize, Vec<u16>>,
    /// Whether some block of some shard has routes to repair.
    pub(super) has_routes: bool,
    /// Whether some block of some shard has none. It listens to its peers until the last phase, so it needs the others.
    pub(super) has_empty_block: bool,
}

/// How the connected shards converge. It must be equal on all of them. By default they repair every class, in one phase.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairStrategy {
    /// By block.
    restarted_lanes: BTreeMap<usize, LaneMask>,
    /// The blocks whose repaired lanes run through all phases. Those of the others run only the last one.
    phased_blocks: BTreeSet<usize>,
}

impl RepairCosts {
    /// Adds the costs of other shards.
    pub fn merge(&mut self, other: Self) {
        self.has_routes |= other.has_routes;
        self.has_empty_block |= other.has_empty_block;
        for (block, costs) in other.lane_costs {
            let sums = self.lane_costs.entry(block).or_insert_with(|| vec![0; costs.len()]);
            sums.iter_mut().zip(costs).for_each(|(sum, cost)| *sum = sum.saturating_add(cost));
        }
    }

    /// Returns the cheapest strategy, if these are the costs of all connected shards.
    pub fn choose_strategy(&self) -> RepairStrategy {
        let mut strategy = RepairStrategy::default();
        if self.lane_costs.values().flatten().map(|&cost| u64::from(cost)).sum::<u64>() < MIN_PHASED_COST {
            return strategy;
        }
        for (&block, costs) in &self.lane_costs {
            let restarted = if self.has_routes { choose_restarted_lanes(costs) } else { 0 };
            strategy.restarted_lanes.extend((restarted != 0).then_some((block, restarted)));
            let repaired_costs = (0..).zip(costs).filter(|(lane, _)| restarted >> lane & 1 == 0);
            let repaired_cost: u32 = repaired_costs.map(|(_, &cost)| u32::from(cost)).sum();
            strategy
                .phased_blocks
                .extend((self.has_empty_block || repaired_cost >= MIN_PHASED_BLOCK_COST).then_some(block));
        }
        strategy
    }
}

impl RepairStrategy {
    pub(super) fn is_phased(&self, block: usize) -> bool {
        self.phased_blocks.contains(&block)
    }

    /// The number of classes that start from empty tables.
    pub fn restart_count(&self) -> usize {
        self.restarted_lanes.values().map(|lanes| lanes.count_ones() as usize).sum()
    }

    pub(super) fn get_restarted_lanes(&self, block: usize) -> LaneMask {
        self.restarted_lanes.get(&block).copied().unwrap_or(0)
    }
}

/// Repairs the cheapest lanes. They then also bear the shares that the others had in the routers that they have in common.
fn choose_restarted_lanes(costs: &[u16]) -> LaneMask {
    let lanes = (0..costs.len()).sorted_by_key(|&lane| costs[lane]).collect_vec();
    let compute_total = |&repaired_count: &usize| {
        let repaired = lanes[..repaired_count].iter().map(|&lane| u32::from(costs[lane]));
        let shared_cost = repaired.clone().nth(repaired_count / 2).unwrap_or(0);
        repaired.sum::<u32>() + (lanes.len() - repaired_count) as u32 * (RESTART_COST + shared_cost)
    };
    lanes[(0..=lanes.len()).min_by_key(compute_total).unwrap_or(0)..].iter().map(|lane| 1 << lane).sum()
}

/// Returns the cost of each lane at the hosted routers, unless all are 0. The lanes that change at a router share its cost.
pub(super) fn estimate_lane_costs(context: &Context, block: usize, base: Option<&BlockBase>) -> Option<Vec<u16>> {
    let (graph, network) = (&context.graph, context.model().network());
    let common_share =
        base.map_or(graph.outgoing.edges.len() as u64, |base| base.returned_arc_count * ARCS_PER_RETURNED_ARC);
    // In arcs, times the number of lanes.
    let mut shares = vec![common_share; context.setup.order.get_classes(block).len()];
    let mut add_arcs = |arc_count: usize, lanes: LaneMask| {
        let share = (arc_count * LANE_COUNT) as u64 / u64::from(lanes.count_ones());
        iterate_lanes(lanes).for_each(|lane| shares[lane] += share);
    };
    let count_dependent_arcs = |arc: ArcId| {
        let load = context.setup.schedule.mean_loads.get(arc.index()).copied().unwrap_or(0);
        load as usize * network.arc_count() / network.router_count()
    };
    if let Some(BlockBase { routes, seeds, .. }) = base {
        if !seeds.reweighted.is_empty() {
            let changed = routes.find_dependent_routes(seeds.reweighted.iter().copied());
            for &router in graph.format.routers.iter().filter(|&&router| changed[router.index()] != 0) {
                add_arcs(network.get_incoming_arcs(router).len(), changed[router.index()]);
            }
        }
        // A better route is assumed to reach as many routers as usually forward through its router.
        for (node, lanes) in
            seeds.reselections.iter().copied().into_grouping_map().reduce(|left, _, right| left | right)
        {
            let arcs = network.get_incoming_arcs(graph.routers[node as usize]);
            add_arcs(arcs.iter().copied().map(count_dependent_arcs).sum(), lanes);
        }
        // The receiver is on another shard, so it is not known in which lanes it will select the arc.
        for &(arc, lanes) in &seeds.opened_arcs {
            iterate_lanes(lanes).for_each(|lane| shares[lane] += OPENED_ARC_FACTOR * count_dependent_arcs(arc) as u64);
        }
    }
    let to_cost = |share| share * REPAIR_FACTOR * u64::from(RESTART_COST) / network.arc_count().max(1) as u64;
    let costs = shares.into_iter().map(|share: u64| to_cost(share).try_into().unwrap_or(u16::MAX)).collect_vec();
    costs.iter().any(|&cost| cost != 0).then_some(costs)
}
