//! Follows the demands of one group from their old paths to their new ones.

use super::GroupComparison;
use crate::comparison::counts::{Accumulator, RateChanges};
use crate::comparison::moved_demands::Move;
use crate::diff::{NEW, OLD, PrefixPair};
use crate::forwarding::PathForest;
use metaroute_network::{ArcId, Demand, Rate, RouterId};
use std::cmp::Reverse;

impl GroupComparison<'_> {
    /// Returns each demand of the changed network for a member's packets, with the index of its target.
    pub(super) fn list_demands(&self) -> impl Iterator<Item = (&PrefixPair, u32, Demand)> {
        let members = self.members.iter().filter_map(|member| {
            Some((member, self.context.get_demand_index()?, self.context.prefixes.find_tree_index(member)?))
        });
        members.flat_map(|(member, index, id)| {
            index.list_demands(id).map(move |(target_index, demand)| (member, target_index, demand))
        })
    }

    /// Compares the demands whose routers are loaded on both sides. No other demand has changed its path.
    pub(super) fn compare_demands(&self, accumulator: &mut Accumulator) {
        self.list_demands().for_each(|(member, target_index, demand)| {
            if accumulator.forests[NEW].is_loaded(demand.router) {
                self.compare_demand(member, target_index, demand, accumulator);
            }
        });
    }

    /// Returns the fraction of the packets from one loaded router that can use the same links on both sides.
    fn compute_kept_fraction(&self, forests: &[PathForest; 2], ids: [RouterId; 2]) -> f64 {
        let pair = self.context.pair;
        let old_senders = forests[OLD].list_senders(ids[OLD]).map(|router| pair.match_router(OLD, router));
        if old_senders.ne(forests[NEW].list_senders(ids[NEW]).map(Some)) {
            return 0.0;
        }
        let compare_hop = |(old_arc, arc): (ArcId, ArcId)| {
            let (old, new) = (self.forwardings[OLD].list_members(old_arc), self.forwardings[NEW].list_members(arc));
            let kept = old.iter().filter_map(|&arc| pair.match_link(OLD, arc)).filter(|arc| new.contains(arc));
            kept.count() as f64 / old.len().max(new.len()) as f64
        };
        forests[OLD].list_arcs(ids[OLD]).zip(forests[NEW].list_arcs(ids[NEW])).map(compare_hop).product()
    }

    fn compare_demand(&self, member: &PrefixPair, target_index: u32, demand: Demand, accumulator: &mut Accumulator) {
        let (pair, Demand { router, rate }) = (self.context.pair, demand);
        let Accumulator { forests, counts, demand_changes: changes, .. } = accumulator;
        let [old, new] = &*forests;
        let old_router = pair.match_router(NEW, router);
        if old_router.is_some_and(|router| !old.is_loaded(router)) {
            return;
        }
        let old_arcs =
            old_router.into_iter().flat_map(|router| old.list_arcs(router)).map(|arc| pair.match_arc(OLD, arc));
        let mut ignored_rates = RateChanges::default();
        let is_redivided = self.context.redivided_targets.contains(target_index as usize);
        let rates = if is_redivided { &mut ignored_rates } else { &mut changes.rates };
        match (old_router.filter(|&router| old.is_delivered(router)), new.is_delivered(router)) {
            (None, false) => {}
            (None, true) => rates.newly_delivered += rate,
            (Some(_), false) => rates.newly_dropped += rate,
            (Some(old_router), true) => {
                if self.context.delay_index.is_some() {
                    counts.latency.by_rate.add_change([old.get_value(old_router), new.get_value(router)], rate);
                }
                let kept_fraction = self.compute_kept_fraction(forests, [old_router, router]);
                if kept_fraction == 1.0 {
                    return;
                }
                rates.moved += ((1.0 - kept_fraction) * rate as f64).round() as Rate;
            }
        }
        if self.context.has_comparable_flows {
            changes.flows.add_demand(&self.forwardings[OLD], Demand { router, rate: -rate });
            changes.flows.add_demand(&self.forwardings[NEW], demand);
        }
        let old_arcs: smallvec::SmallVec<[_; 32]> = old_arcs.flatten().collect();
        let mut diversion = None;
        for arc in new.list_arcs(router) {
            if old_arcs.contains(&arc) {
                diversion = None;
                continue;
            }
            let diverting_router = *diversion.get_or_insert(pair.networks[NEW].get_receiver(arc));
            let added = Move { rate: Reverse(rate), target_index, router, prefix: member.prefix, diverting_router };
            changes.largest_moves.add_move(arc, added);
        }
    }
}
