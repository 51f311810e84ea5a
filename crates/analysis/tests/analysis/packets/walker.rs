//! The oracle: forwards each packet hop by hop, and judges each whole path.

use crate::support::{Routes, compute_routes, get_next_hop, get_region};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::Network;
use metaroute_policy::Sources;
use std::{collections::BTreeMap, net::IpAddr};

pub(super) const ASSERTIONS: &str = "reachable from region=x,y and name!=n00
    unreachable to 10.0.0.0/28 ge 30 le 31
    origin region=x to 10.0.0.0/24
    avoid region=y
    max delay_us 9 from region!=z
    max delay_us 14
    max hops 2 to 10.0.0.5, 10.0.0.8/29 exact
    prohibited from region=z
    valley-free
    only-change 10.0.0.0/29";
pub(super) const AVOID_LINE: u32 = 4;
pub(super) const VALLEY_FREE_LINE: u32 = 9;
pub(super) const ONLY_CHANGE_LINE: u32 = 10;

/// The measured value and the path of each violating (prefix, router) pair.
pub(super) type Violations = BTreeMap<(IpNet, String), (Option<u64>, Vec<String>)>;

pub(super) struct Walker {
    pub(super) network: Network,
    pub(super) routes: Routes,
}

/// Returns the lowest address of `prefix` that no longer one of `prefixes` contains.
pub(super) fn find_address(prefix: IpNet, prefixes: &[IpNet]) -> Option<IpAddr> {
    let mut addresses = (0..=255).map(|host| IpAddr::from([10, 0, 0, host])).filter(|address| prefix.contains(address));
    addresses.find(|address| {
        !prefixes.iter().any(|other| other.prefix_len() > prefix.prefix_len() && other.contains(address))
    })
}

impl Walker {
    pub(super) fn new(network: &Network, policy: &Sources) -> Self {
        Self { network: network.clone(), routes: compute_routes(network, policy) }
    }

    /// Returns the routers that a packet visits, or none if it is dropped.
    pub(super) fn walk_packet(&self, address: IpAddr, router: &str) -> Vec<String> {
        let matches = self.network.prefixes().iter().filter(|prefix| prefix.contains(&address)).sorted().rev();
        let mut routes = matches.filter_map(|&prefix| self.routes.get(&(prefix, router.to_owned())));
        match routes.find(|path| !path.is_empty()).map(|path| get_next_hop(path)) {
            None => Vec::new(),
            Some(next_hop) if next_hop == router => vec![router.to_owned()],
            Some(next_hop) => [vec![router.to_owned()], self.walk_packet(address, next_hop)].concat(),
        }
    }

    pub(super) fn is_origin(&self, prefix: IpNet, router: Option<&String>) -> bool {
        let originations =
            self.network.find_destination(&prefix).map_or(&[][..], |id| self.network.get_originations(id));
        originations.iter().any(|entry| router.is_some_and(|name| name == self.network.get_router_name(entry.router)))
    }

    fn list_cells(&self, path: &[String], column: &str) -> Vec<&str> {
        let hops = path.iter().map(|name| self.network.find_router(name).unwrap()).tuple_windows();
        let arcs = hops.map(|(router, next_hop)| self.network.find_arcs(router, next_hop)[0]);
        arcs.map(|arc| self.network.get_link_attribute(arc, column).unwrap()).collect()
    }

    pub(super) fn sum_delays(&self, path: &[String]) -> u64 {
        self.list_cells(path, "delay_us").iter().map(|cell| cell.parse::<u64>().unwrap()).sum()
    }

    fn has_valley(&self, path: &[String]) -> bool {
        let mut pairs = self.list_cells(path, "relation").into_iter().tuple_combinations();
        pairs.any(|pair| matches!(pair, ("customer" | "peer", "provider" | "peer")))
    }

    fn crosses_avoided_region(&self, path: &[String]) -> bool {
        let regions = path.iter().map(|name| get_region(&self.network, name)).join("");
        regions.trim_matches('y').contains('y')
    }

    /// Returns whether `path` extends to an origin of `prefix` with no valley and no transit of the avoided region.
    fn has_compliant_extension(&self, path: &[String], prefix: IpNet) -> bool {
        if self.has_valley(path) || self.crosses_avoided_region(path) {
            return false;
        }
        let arcs = self.network.get_incoming_arcs(self.network.find_router(path.last().unwrap()).unwrap());
        let neighbors = (arcs.iter().filter(|&&arc| self.network.is_arc_up(arc)))
            .map(|&arc| self.network.get_router_name(self.network.get_sender(arc)).to_owned());
        self.is_origin(prefix, path.last())
            || (neighbors.filter(|neighbor| !path.contains(neighbor)))
                .any(|neighbor| self.has_compliant_extension(&[path, &[neighbor]].concat(), prefix))
    }

    pub(super) fn has_alternative(&self, (prefix, router): &(IpNet, String)) -> bool {
        let mut blocks = std::iter::successors(Some(*prefix), IpNet::supernet);
        let originated =
            blocks.find(|&block| self.routes.keys().any(|(_, router)| self.is_origin(block, Some(router))));
        self.has_compliant_extension(std::slice::from_ref(router), originated.unwrap())
    }

    /// Returns the violations of line `line` of [`ASSERTIONS`], which must not be `only-change`.
    pub(super) fn list_violations(&self, line: u32) -> Violations {
        let prefixes = self.network.prefixes();
        let addresses: BTreeMap<_, _> =
            prefixes.iter().map(|&prefix| (prefix, find_address(prefix, prefixes))).collect();
        let named_match = prefixes.iter().filter(|prefix| prefix.contains(&IpAddr::from([10, 0, 0, 5]))).max();
        let violations = self.routes.iter().filter_map(|((prefix, router), route)| {
            let path = if line <= 7 { self.walk_packet(addresses[prefix]?, router) } else { route.clone() };
            let region = get_region(&self.network, router);
            let value: Option<u64> = match line {
                5 | 6 => Some(self.sum_delays(&path)),
                7 => Some(path.len().saturating_sub(1) as u64),
                _ => None,
            };
            let is_violation = match line {
                1 => region != "z" && router != "n00" && !self.is_origin(*prefix, path.last()),
                2 => {
                    (30..=31).contains(&prefix.prefix_len())
                        && prefix.addr() < IpAddr::from([10, 0, 0, 16])
                        && self.is_origin(*prefix, path.last())
                }
                3 => path.last().is_some_and(|endpoint| get_region(&self.network, endpoint) != "x"),
                AVOID_LINE => self.crosses_avoided_region(&path),
                5 => region != "z" && value > Some(9),
                6 => value > Some(14),
                7 => (Some(prefix) == named_match || prefix.to_string() == "10.0.0.8/29") && value > Some(2),
                8 => region == "z" && !path.is_empty(),
                _ => self.has_valley(&path),
            };
            is_violation.then(|| ((*prefix, router.clone()), (value, path)))
        });
        violations.collect()
    }
}
