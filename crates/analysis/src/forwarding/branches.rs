//! All paths of the packets from one router. They have no cycle, but can be exponentially many, so each function of them
//! visits each router once.

use super::Forwarding;
use super::view::Members;
use crate::path::Path;
use foldhash::HashMap;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, Rate, RouterId};
use std::ops::Range;

/// A router that the packets visit.
struct Hop {
    router: RouterId,
    /// Indexes into [`Branches::links`]. It is empty where packets end.
    links: Range<usize>,
}

pub(crate) struct Branches<'a, 'b> {
    forwarding: &'a Forwarding<'b>,
    /// Each follows its next hops, so the router that sends the packets is the last.
    hops: Vec<Hop>,
    /// An arc that carries packets, and the index in `hops` of its sender.
    links: Vec<(ArcId, usize)>,
}

impl<'a, 'b> Branches<'a, 'b> {
    pub(crate) fn new(forwarding: &'a Forwarding<'b>, router: RouterId) -> Self {
        const INITIAL_CAPACITY: usize = 24;
        let (network, mut stack) =
            (forwarding.network, Vec::<(RouterId, Members, usize)>::with_capacity(INITIAL_CAPACITY));
        let (mut hops, mut links) = (Vec::with_capacity(INITIAL_CAPACITY), Vec::with_capacity(INITIAL_CAPACITY));
        // A router on the stack has no index yet. An arc to it closes a loop, which only a table that fails the audit has.
        let mut indexes = HashMap::with_capacity_and_hasher(INITIAL_CAPACITY, Default::default());
        indexes.insert(router, None);
        stack.push((router, forwarding.list_next_arcs(router), 0));
        while let Some((router, arcs, visited_count)) = stack.last_mut() {
            if let Some(&arc) = arcs.get(*visited_count) {
                *visited_count += 1;
                indexes.entry(network.get_sender(arc)).or_insert_with_key(|&sender| {
                    stack.push((sender, forwarding.list_next_arcs(sender), 0));
                    None
                });
                continue;
            }
            let start = links.len();
            links.extend(arcs.iter().filter_map(|&arc| Some((arc, indexes[&network.get_sender(arc)]?))));
            indexes.insert(*router, Some(hops.len()));
            hops.push(Hop { router: *router, links: start..links.len() });
            stack.pop();
        }
        Self { forwarding, hops, links }
    }

    fn get_links(&self, hop: &Hop) -> &[(ArcId, usize)] {
        &self.links[hop.links.clone()]
    }

    /// Returns each arc that carries packets, before those of its sender.
    pub(crate) fn list_arcs(&self) -> impl Iterator<Item = ArcId> + Clone {
        self.links.iter().rev().map(|&(arc, _)| arc)
    }

    /// Returns the routers at which the packets end.
    pub(crate) fn list_endpoints(&self) -> impl Iterator<Item = RouterId> {
        self.hops.iter().filter(|hop| hop.links.is_empty()).map(|hop| hop.router)
    }

    /// Folds each path from its endpoint, with an `extend_value` that preserves order. Returns the highest value, and a path
    /// that has it unless the router has no match. Among equal values, it prefers selected arcs.
    pub(crate) fn find_worst_path(
        &self,
        get_initial_value: impl Fn(RouterId) -> u64,
        extend_value: impl Fn(u64, ArcId) -> u64,
    ) -> (u64, Option<Path>) {
        let mut worst = Vec::<(u64, Option<(ArcId, usize)>)>::with_capacity(self.hops.len());
        for hop in &self.hops {
            let links = self.get_links(hop).iter().rev();
            let values = links.map(|&link @ (arc, index)| (extend_value(worst[index].0, arc), Some(link)));
            worst.push(values.max_by_key(|&(value, _)| value).unwrap_or_else(|| (get_initial_value(hop.router), None)));
        }
        let (router, (value, first)) = (self.hops[self.hops.len() - 1].router, worst[worst.len() - 1]);
        let arcs = std::iter::successors(first, |&(_, index)| worst[index].1).map(|(arc, _)| arc).collect();
        (value, (self.forwarding.find_match(router).0 != Selection::Prohibited).then_some(Path { router, arcs }))
    }

    fn sum_weights(&self, hop: &Hop) -> u128 {
        self.get_links(hop).iter().map(|&(arc, _)| u128::from(self.forwarding.model.get_link_weight(arc))).sum()
    }

    /// Visits each arc with its share of `rate`, rounded toward zero at each hop. Returns the part that is delivered.
    pub(crate) fn divide_rate(&self, rate: Rate, mut visit: impl FnMut(ArcId, Rate)) -> Rate {
        let (mut rates, mut dropped_rate, mut delivers_any) = (vec![0; self.hops.len()], 0, false);
        rates[self.hops.len() - 1] = rate;
        for (index, hop) in self.hops.iter().enumerate().rev() {
            let (rate, links) = (rates[index], self.get_links(hop));
            if links.is_empty() {
                match self.forwarding.delivers_at(hop.router) {
                    true => delivers_any = true,
                    false => dropped_rate += rate,
                }
            }
            let total_weight = (links.len() > 1).then(|| self.sum_weights(hop) as i128);
            for &(arc, sender_index) in links {
                let scale_rate =
                    |total| i128::from(rate) * i128::from(self.forwarding.model.get_link_weight(arc)) / total;
                let share = total_weight.map_or(rate, |total| scale_rate(total) as Rate);
                rates[sender_index] += share;
                visit(arc, share);
            }
        }
        // What rounding has lost is not dropped.
        if delivers_any { rate - dropped_rate } else { 0 }
    }

    /// Returns the fraction of the packets of its receiver that each arc carries.
    pub(crate) fn list_shares(&self) -> impl Iterator<Item = (ArcId, f64)> {
        self.hops.iter().flat_map(move |hop| {
            let total_weight = self.sum_weights(hop) as f64;
            let get_share = move |arc| self.forwarding.model.get_link_weight(arc) as f64 / total_weight;
            self.get_links(hop).iter().map(move |&(arc, _)| (arc, get_share(arc)))
        })
    }

    /// Returns the fraction of the packets that another version can deliver over the same links. `get_other_share` gives the
    /// share of an arc there, and `is_other_endpoint` whether it delivers at a router.
    pub(crate) fn compute_common_fraction(
        &self,
        get_other_share: impl Fn(ArcId) -> f64,
        is_other_endpoint: impl Fn(RouterId) -> bool,
    ) -> f64 {
        let (mut fractions, mut shares) = (Vec::<f64>::with_capacity(self.hops.len()), self.list_shares());
        for hop in &self.hops {
            let links = self.get_links(hop).iter().zip(&mut shares);
            let sum: f64 =
                links.map(|(&(_, index), (arc, share))| fractions[index] * share.min(get_other_share(arc))).sum();
            let is_end =
                hop.links.is_empty() && self.forwarding.delivers_at(hop.router) && is_other_endpoint(hop.router);
            fractions.push(if is_end { 1.0 } else { sum });
        }
        fractions[fractions.len() - 1]
    }
}
