//! Follows the packets of one router, along their path or along all of their branches.

use super::{Branches, Forwarding};
use crate::path::{Path, follow_selections};
use metaroute_network::{ArcId, Demand, Rate, RouterId};

impl Forwarding<'_> {
    /// Returns the path of the packets if `follows_packets`, and otherwise that of the route. Of several branches, it
    /// prefers one that does not deliver the packets.
    pub(crate) fn trace_path(&self, router: RouterId, follows_packets: bool) -> Option<Path> {
        if !follows_packets {
            return Path::trace(self.network, router, |router| self.get_route(router));
        }
        self.find_match_index(router)?;
        let mut path = match self.is_multipath() {
            true => {
                Branches::new(self, router).find_worst_path(|end| (!self.delivers_at(end)).into(), |value, _| value).1
            }
            false => Path::trace(self.network, router, |router| self.find_match(router).0),
        }?;
        path.arcs.extend(self.follow_loop(path.arcs.last().map_or(router, |&arc| self.network.get_sender(arc))));
        Some(path)
    }

    /// Follows the selected path from one router, and visits each arc. Returns whether it delivers the packets.
    #[inline]
    fn follow_packets(&self, router: RouterId, mut visit: impl FnMut(ArcId)) -> bool {
        let last = follow_selections(self.network, router, |router| self.find_match(router).0)
            .inspect(|&arc| visit(arc))
            .last();
        self.delivers_at(last.map_or(router, |arc| self.network.get_sender(arc)))
    }

    /// Returns whether every branch from `router` delivers the packets. A [`super::PathForest`] is faster for many routers.
    pub(crate) fn delivers_from(&self, router: RouterId) -> bool {
        match self.is_multipath() {
            true => Branches::new(self, router).list_endpoints().all(|endpoint| self.delivers_at(endpoint)),
            false => self.follow_packets(router, drop),
        }
    }

    /// Visits each arc that carries `demand`, with its rate as a dividend and a divisor. Returns the rate that is delivered.
    #[inline]
    pub(crate) fn forward_demand(&self, demand: Demand, mut visit: impl FnMut(ArcId, Rate, u32)) -> Rate {
        if self.is_multipath() {
            return Branches::new(self, demand.router).divide_rate(demand.rate, |arc, rate| visit(arc, rate, 1));
        }
        let is_delivered = self.follow_packets(demand.router, |arc| {
            let members = self.list_hop_arcs(arc);
            members.iter().for_each(|&arc| visit(arc, demand.rate, members.len() as u32));
        });
        if is_delivered { demand.rate } else { 0 }
    }
}
