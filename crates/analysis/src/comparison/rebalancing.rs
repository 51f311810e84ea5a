//! The traffic that visits the same routers after a change, and moves between parallel links.

use super::group::has_same_routers;
use super::paths::PathComparison;
use crate::diff::{NEW, OLD, PrefixPair};
use crate::forwarding::PathForest;
use crate::groups::Groups;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, Rate};
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::collections::BTreeSet;

impl PathComparison<'_> {
    /// Returns the rate that moves, of `switched_prefixes` and of those whose selected arcs get other members.
    pub(super) fn sum_rebalanced_rate(&self, switched_prefixes: &BTreeSet<PrefixPair>) -> Rate {
        let mut prefixes = self.list_rebalancing_candidates();
        prefixes.retain(|prefix| !switched_prefixes.contains(prefix));
        prefixes.extend(switched_prefixes);
        let groups = Groups::new(&prefixes, |prefix| [NEW, OLD].map(|side| self.classify_prefix(side, prefix)));
        let create_forests = || self.pair.networks.map(PathForest::new);
        let sum_group = |forests: &mut _, members| self.sum_rebalanced_group(members, forests).unwrap_or(0);
        groups.par_iter().map_init(create_forests, sum_group).sum()
    }

    /// Returns at least the prefixes whose traffic moves while no table changes.
    fn list_rebalancing_candidates(&self) -> Vec<PrefixPair> {
        let links = self.sides.map(|side| side.load_parallel_links());
        // `None` if the members depend on the route, on either side.
        let has_same_members = |(side, arc): (usize, ArcId)| {
            let Some(other) = self.pair.match_arc(side, arc) else { return Some(true) };
            let [own, others] = [(side, arc), (1 - side, other)]
                .map(|(side, arc)| links[side].list_fixed_members(self.pair.networks[side], arc));
            Some(own?.into_iter().map(|arc| self.pair.match_link(side, arc)).eq(others?.into_iter().map(Some)))
        };
        let arcs =
            (OLD..=NEW).flat_map(|side| (0..self.pair.networks[side].arc_count() as ArcId).map(move |arc| (side, arc)));
        if arcs.filter(|&(side, arc)| links[side].has_parallel_link(arc)).all(|arc| has_same_members(arc) == Some(true))
        {
            return Vec::new();
        }
        match self.sides[OLD].load_traffic().filter(|_| self.has_comparable_flows) {
            Some((flows, _)) => (flows.list_weighted_destinations().into_iter())
                .map(|id| PrefixPair { prefix: self.pair.networks[NEW].get_prefix(id), destinations: [Some(id); 2] })
                .collect(),
            None => self.pair.list_prefixes(),
        }
    }

    fn sum_rebalanced_group(&self, members: &[PrefixPair], forests: &mut [PathForest; 2]) -> Option<Rate> {
        poll_cancellation();
        let (index, links) = (self.get_demand_index()?, self.sides.map(|side| side.load_parallel_links()));
        let forwardings = [OLD, NEW].map(|side| self.get_forwarding(side, &members[0]));
        let demands = members
            .iter()
            .filter_map(|member| self.prefixes.find_tree_index(member))
            .flat_map(|id| index.list_demands(id));
        let (routers, rates): (Vec<_>, Vec<_>) = demands.map(|(_, demand)| (demand.router, demand.rate)).unzip();
        let old_routers = routers.iter().filter_map(|&router| self.pair.match_router(NEW, router)).collect_vec();
        forests[OLD].load_paths(&forwardings[OLD], &old_routers);
        forests[NEW].load_paths(&forwardings[NEW], &routers);

        // The fraction of one hop's traffic that can stay on its link.
        let compute_kept_fraction = |(old_arc, arc): (ArcId, ArcId)| {
            let (old, new) = (forwardings[OLD].list_members(old_arc), forwardings[NEW].list_members(arc));
            let kept = old.iter().filter_map(|&arc| self.pair.match_link(OLD, arc)).filter(|arc| new.contains(arc));
            kept.count() as f64 / old.len().max(new.len()) as f64
        };
        let mut fractions = HashMap::default();
        let moved_rates = routers.into_iter().zip(rates).filter_map(|(router, rate)| {
            let old_router = self.pair.match_router(NEW, router)?;
            let is_delivered = forests[OLD].is_delivered(old_router) && forests[NEW].is_delivered(router);
            (is_delivered && has_same_routers(self.pair, forests, [old_router, router])).then(|| {
                let hops = forests[OLD].list_arcs(old_router).zip(forests[NEW].list_arcs(router));
                let bundles =
                    hops.filter(|&(old, new)| links[OLD].has_parallel_link(old) || links[NEW].has_parallel_link(new));
                let kept: f64 =
                    bundles.map(|hop| *fractions.entry(hop).or_insert_with(|| compute_kept_fraction(hop))).product();
                ((1.0 - kept) * rate as f64).round() as Rate
            })
        });
        Some(moved_rates.sum())
    }
}
