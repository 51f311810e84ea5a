//! The demands whose paths a change alters.

use crate::MovedDemand;
use crate::diff::{CauseFinder, ChangeTrace, ChangeTracer};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, RouterId, format_target, to_mbps};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Reverse;

/// The most demands that are reported for one link.
const DEMAND_LIMIT: usize = 3;
/// A slice cannot know which links will be reported. It traces this many moves, those with the largest share of
/// their link's capacity. Any division into slices keeps the same ones.
const TRACED_MOVE_LIMIT: usize = 384;

/// A demand that has moved. The largest is the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Move {
    pub(super) rate: Reverse<Rate>,
    pub(super) target_index: u32,
    pub(super) router: RouterId,
    /// The longest prefix that matches the target on either side.
    pub(super) prefix: IpNet,
    /// The router at which the new path leaves the old one, before the link.
    pub(super) diverting_router: RouterId,
}

impl Move {
    fn get_cause_key(&self) -> (IpNet, RouterId) {
        (self.prefix, self.diverting_router)
    }
}

/// For each arc: the largest demands that have moved onto it, in order.
#[derive(Clone, Debug, Default)]
pub(super) struct LargestMoves(HashMap<ArcId, SmallVec<[Move; DEMAND_LIMIT]>>);

impl LargestMoves {
    #[inline]
    pub(super) fn add_move(&mut self, arc: ArcId, added: Move) {
        let moves = self.0.entry(arc).or_default();
        if moves.get(DEMAND_LIMIT - 1).is_none_or(|smallest| added < *smallest) {
            moves.truncate(DEMAND_LIMIT - 1);
            moves.insert(moves.partition_point(|other| *other < added), added);
        }
    }

    fn into_moves(self) -> impl Iterator<Item = (ArcId, Move)> {
        self.0.into_iter().flat_map(|(arc, moves)| std::iter::repeat(arc).zip(moves))
    }

    pub(super) fn merge(&mut self, other: Self) {
        other.into_moves().for_each(|(arc, added)| self.add_move(arc, added));
    }

    /// `capacities` is by arc.
    pub(super) fn trace_moves(self, tracer: &ChangeTracer, capacities: &[Option<Rate>]) -> TracedMoves {
        let ranks = self.into_moves().filter_map(|(arc, demand)| {
            let share = demand.rate.0 as f64 / capacities[arc.index()]?.max(1) as f64;
            Some((Reverse(share.to_bits()), demand, arc))
        });
        let ranks = ranks.k_smallest(TRACED_MOVE_LIMIT).collect_vec();
        let keys = ranks.iter().map(|(_, demand, _)| demand.get_cause_key()).unique();
        let traces = keys.filter_map(|key| Some((key, tracer.trace_packets(key.0, key.1)?))).collect();
        TracedMoves { ranks, traces, ..TracedMoves::default() }
    }
}

/// The bits of a move's share of its link's capacity, which order like the share, then the move and the arc.
type MoveRank = (Reverse<u64>, Move, ArcId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TracedMoves {
    /// In order.
    ranks: Vec<MoveRank>,
    /// By [`Move::get_cause_key`], like `causes`.
    traces: HashMap<(IpNet, RouterId), ChangeTrace>,
    causes: HashMap<(IpNet, RouterId), String>,
    /// Each replaces the causes of all moves onto its arc.
    link_causes: HashMap<ArcId, String>,
}

impl TracedMoves {
    pub(super) fn merge(&mut self, other: Self) {
        if other.ranks.is_empty() {
            return;
        }
        let mut counts = HashMap::<ArcId, usize>::default();
        let ranks = std::mem::take(&mut self.ranks).into_iter().merge(other.ranks);
        let ranks =
            ranks.filter(|&(.., arc)| *counts.entry(arc).and_modify(|count| *count += 1).or_insert(1) <= DEMAND_LIMIT);
        self.ranks = ranks.take(TRACED_MOVE_LIMIT).collect();
        self.traces.extend(other.traces);
    }

    pub(super) fn is_unexplained(&self) -> bool {
        !self.ranks.is_empty() && self.causes.is_empty()
    }

    /// Keeps the moves onto `arcs`, and finds their causes.
    pub(super) fn explain_moves(&mut self, arcs: &[ArcId], finder: &CauseFinder) {
        self.ranks.retain(|(.., arc)| arcs.contains(arc));
        let keys = self.ranks.iter().map(|(_, demand, _)| demand.get_cause_key()).unique().collect_vec();
        let causes = finder.explain_traces(&keys.iter().map(|key| (self.traces.get(key), key.1)).collect_vec());
        self.causes = keys.into_iter().zip(causes).collect();
        self.link_causes = arcs.iter().filter_map(|&arc| Some((arc, finder.describe_new_link(arc)?))).collect();
    }

    pub(super) fn list_demands(&self, network: &Network, arc: ArcId) -> Vec<MovedDemand> {
        let moves = self.ranks.iter().filter(|(.., other)| *other == arc).filter_map(|(_, demand, _)| {
            Some(MovedDemand {
                router: network.get_router_name(demand.router).to_owned(),
                destination: format_target(network.demands()?.targets()[demand.target_index as usize]),
                mbps: to_mbps(demand.rate.0),
                cause: self.link_causes.get(&arc).or(self.causes.get(&demand.get_cause_key()))?.clone(),
            })
        });
        moves.collect()
    }
}
