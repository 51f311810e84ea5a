//! The demands whose paths a change alters.

use super::side::Side;
use crate::MovedDemand;
use crate::diff::{CauseFinder, NEW, SimulationPair};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, RouterId, format_target, to_mbps};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::cmp::Reverse;

/// The most demands that are reported for one link.
const DEMAND_LIMIT: usize = 3;
/// A slice cannot know which links will be reported. It explains this many moves, those with the largest share of
/// their link's capacity. Any division into slices keeps the same ones.
const EXPLAINED_MOVE_LIMIT: usize = 384;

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

    pub(super) fn explain_moves(self, pair: &SimulationPair, sides: [&Side; 2]) -> ExplainedMoves {
        let capacities = sides[NEW].load_capacities();
        let ranks = self.into_moves().filter_map(|(arc, demand)| {
            let share = demand.rate.0 as f64 / capacities[arc as usize]?.max(1) as f64;
            Some((Reverse(share.to_bits()), demand, arc))
        });
        let (mut finder, mut causes) = (CauseFinder::new(pair, sides.map(|side| &side.classes)), HashMap::default());
        let moves = ranks.k_smallest(EXPLAINED_MOVE_LIMIT).map(|rank| {
            let Move { prefix, diverting_router, .. } = rank.1;
            let find_cause = || finder.explain_diversion(prefix, diverting_router);
            (rank, causes.entry((prefix, diverting_router)).or_insert_with(find_cause).clone())
        });
        ExplainedMoves(moves.collect())
    }
}

/// The bits of a move's share of its link's capacity, which order like the share, then the move and the arc.
type MoveRank = (Reverse<u64>, Move, ArcId);

/// Moves with their causes, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ExplainedMoves(Vec<(MoveRank, String)>);

impl ExplainedMoves {
    pub(super) fn merge(&mut self, other: Self) {
        let mut counts = HashMap::<ArcId, usize>::default();
        let moves = std::mem::take(&mut self.0)
            .into_iter()
            .merge(other.0)
            .filter(|&((.., arc), _)| *counts.entry(arc).and_modify(|count| *count += 1).or_insert(1) <= DEMAND_LIMIT);
        self.0 = moves.take(EXPLAINED_MOVE_LIMIT).collect();
    }

    pub(super) fn list_demands(&self, network: &Network, arc: ArcId) -> Vec<MovedDemand> {
        let moves = self.0.iter().filter(|((.., other), _)| *other == arc).filter_map(|((_, demand, _), cause)| {
            Some(MovedDemand {
                router: network.get_router_name(demand.router).to_owned(),
                destination: format_target(network.demands()?.targets()[demand.target_index as usize]),
                mbps: to_mbps(demand.rate.0),
                cause: cause.clone(),
            })
        });
        moves.collect()
    }
}
