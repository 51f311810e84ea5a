//! The BGP table of a real router, and the addresses by which it names other routers.

use crate::{ArcId, Network, RouterId};
use ipnet::IpNet;
use std::net::IpAddr;

/// The attributes of one route in a [`TableDump`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct DumpedPath {
    /// The neighbor that has sent it, or `None` for an own route.
    pub peer: Option<IpAddr>,
    pub next_hop: Option<IpAddr>,
    pub preference: u64,
    /// Separated by spaces.
    pub as_path: String,
    /// In the order of their texts and separated by spaces, if the dump has communities.
    pub communities: Option<String>,
}

/// The selected routes of one router.
#[derive(Debug, Default)]
pub struct TableDump {
    pub router_id: Option<String>,
    /// Whether it is the whole table of IPv4, and of IPv6.
    pub has_family: [bool; 2],
    /// The distinct paths.
    pub paths: Vec<DumpedPath>,
    /// Each has an index into `paths`. A prefix can have several, and then the best is first.
    pub routes: Vec<(IpNet, u32)>,
}

impl Network {
    /// Yields the addresses that `links.csv` gives the receiver of `arc`.
    pub fn list_arc_addresses(&self, arc: ArcId) -> impl Iterator<Item = IpAddr> {
        // A forward arc is its row as it is written.
        let columns = match arc == arc.link().forward_arc() {
            true => ["router_address", "router_address_ipv6"],
            false => ["neighbor_address", "neighbor_address_ipv6"],
        };
        columns.into_iter().filter_map(move |column| parse_address(self.get_link_attribute(arc, column)?))
    }

    /// Yields each address in the inventory with its router, possibly with repeats.
    pub fn list_addresses(&self) -> impl Iterator<Item = (IpAddr, RouterId)> {
        let loopbacks = self.list_routers().flat_map(move |router| {
            let cells = ["router_id", "loopback_ipv6"].map(|column| self.get_router_attribute(router, column));
            cells.into_iter().filter_map(move |cell| Some((parse_address(cell?)?, router)))
        });
        let list_addresses =
            move |arc| self.list_arc_addresses(arc).map(move |address| (address, self.get_receiver(arc)));
        loopbacks.chain(self.list_arcs().flat_map(list_addresses))
    }
}

/// Ignores a prefix length.
fn parse_address(text: &str) -> Option<IpAddr> {
    text.split('/').next()?.parse().ok()
}
