//! Follows the demands of one group from their old paths to their new ones.

use super::GroupComparison;
use crate::comparison::counts::{Accumulator, DemandChanges, RateChanges};
use crate::comparison::moved_demands::Move;
use crate::diff::{NEW, OLD, PrefixPair};
use crate::forwarding::{Branches, Forwarding, PathForest};
use foldhash::HashMap;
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
        let is_redivided = self.context.redivided_targets.contains(target_index as usize);
        if let Some(old_router) = old_router.filter(|&id| old.is_delivered(id) && new.is_delivered(router))
            && self.context.delay_index.is_some()
        {
            counts.latency.by_rate.add_change([old.get_value(old_router), new.get_value(router)], rate);
        }
        let moved = Move { rate: Reverse(rate), target_index, router, prefix: member.prefix, diverting_router: router };
        if self.forwardings.iter().any(Forwarding::is_multipath) {
            return self.compare_divided_demand(moved, is_redivided, changes);
        }
        let old_arcs =
            old_router.into_iter().flat_map(|router| old.list_arcs(router)).map(|arc| pair.match_arc(OLD, arc));
        let mut ignored_rates = RateChanges::default();
        let rates = if is_redivided { &mut ignored_rates } else { &mut changes.rates };
        match (old_router.filter(|&router| old.is_delivered(router)), new.is_delivered(router)) {
            (None, false) => {}
            (None, true) => rates.newly_delivered += rate,
            (Some(_), false) => rates.newly_dropped += rate,
            (Some(old_router), true) => {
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
            changes.largest_moves.add_move(arc, Move { diverting_router, ..moved });
        }
    }

    /// As [`Self::compare_demand`], for a `demand` whose paths may branch on either side.
    fn compare_divided_demand(&self, demand: Move, is_redivided: bool, changes: &mut DemandChanges) {
        let (pair, Move { router, rate: Reverse(rate), .. }) = (self.context.pair, demand);
        let old = pair.match_router(NEW, router).map(|router| Branches::new(&self.forwardings[OLD], router));
        let new = Branches::new(&self.forwardings[NEW], router);
        // By arc of the changed network: its rate in the base, and its share of the packets of its receiver there.
        let mut old_arcs = HashMap::<ArcId, (Rate, f64)>::default();
        let old_rate = old.as_ref().map_or(0, |old| {
            old_arcs
                .extend(old.list_shares().filter_map(|(arc, share)| Some((pair.match_link(OLD, arc)?, (0, share)))));
            old.divide_rate(rate, |arc, rate| {
                pair.match_link(OLD, arc).into_iter().for_each(|arc| old_arcs.entry(arc).or_default().0 = rate)
            })
        });
        // By router: the one at which its additional packets leave their old paths.
        let mut diversions = HashMap::<RouterId, RouterId>::default();
        let new_rate = new.divide_rate(rate, |arc, rate| {
            let added_rate = rate - old_arcs.get(&arc).map_or(0, |old| old.0);
            if added_rate > 0 {
                let [receiver, sender] = [arc, arc.reverse()].map(|arc| pair.networks[NEW].get_receiver(arc));
                let diverting_router = diversions.get(&receiver).copied().unwrap_or(receiver);
                diversions.entry(sender).or_insert(diverting_router);
                changes.largest_moves.add_move(arc, Move { rate: Reverse(added_rate), diverting_router, ..demand });
            }
        });
        if self.context.has_comparable_flows {
            changes.flows.add_demand(&self.forwardings[OLD], Demand { router, rate: -rate });
            changes.flows.add_demand(&self.forwardings[NEW], Demand { router, rate });
        }
        let was_endpoint = |endpoint| {
            let is_endpoint = |id| old.iter().flat_map(Branches::list_endpoints).any(|other| other == id);
            pair.match_router(NEW, endpoint).is_some_and(|id| is_endpoint(id) && self.forwardings[OLD].delivers_at(id))
        };
        let kept_fraction =
            new.compute_common_fraction(|arc| old_arcs.get(&arc).map_or(0.0, |old| old.1), was_endpoint);
        let delivered_rate = old_rate.min(new_rate);
        if !is_redivided {
            changes.rates.merge(RateChanges {
                moved: (delivered_rate - (kept_fraction * rate as f64).round() as Rate).max(0),
                newly_dropped: old_rate - delivered_rate,
                newly_delivered: new_rate - delivered_rate,
            });
        }
    }
}
