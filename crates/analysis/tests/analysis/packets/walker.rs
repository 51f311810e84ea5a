//! The oracle: forwards each packet hop by hop, and judges each whole path.

use crate::support::{Routes, compute_routes, get_next_hop, get_region};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::PacketOutcome;
use metaroute_network::{Network, to_mbps};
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
const LAST_PACKET_LINE: u32 = 7;
/// Stands for line 7 without its address.
const LINE_WITHOUT_ADDRESS: u32 = u32::MAX;
pub(super) const VALLEY_FREE_LINE: u32 = 9;
pub(super) const ONLY_CHANGE_LINE: u32 = 10;

/// The measured value and the path of each violating (prefix, router) pair.
pub(super) type Violations = BTreeMap<(IpNet, String), (Option<u64>, Vec<String>)>;

/// Keeps the violations that `old` lacks, or has with a lower value.
pub(super) fn remove_preexisting(new: &Violations, old: &Violations) -> Violations {
    new.clone().into_iter().filter(|(key, (value, _))| old.get(key).is_none_or(|(old, _)| old < value)).collect()
}

/// The router and the origin AS of an origination.
#[derive(Clone, PartialEq)]
pub(super) struct Origin(pub(super) String, pub(super) Option<String>);

impl Origin {
    pub(super) fn belongs_to(&self, owner: &[Self]) -> bool {
        owner.iter().any(|other| {
            if self.1.is_some() && other.1.is_some() {
                self.1 == other.1 && (self.1.as_deref() != Some("unknown") || self.0 == other.0)
            } else {
                self.0 == other.0
            }
        })
    }
}

pub(super) fn list_origins(network: &Network, prefix: IpNet) -> Vec<Origin> {
    let originations = network.find_destination(&prefix).map_or(&[][..], |id| network.get_originations(id));
    let describe_origination = |&entry: &metaroute_network::Origination| {
        Origin(
            network.get_router_name(entry.router).into(),
            network.get_origination_attribute(entry, "origin_as").map(Into::into),
        )
    };
    originations.iter().map(describe_origination).collect()
}

/// Returns the destinations that are equal to `block` or cover it, longest first.
pub(super) fn list_matches(network: &Network, block: impl Into<IpNet>) -> Vec<IpNet> {
    let block = block.into();
    network.prefixes().iter().copied().filter(|prefix| prefix.contains(&block)).sorted().rev().collect()
}

/// Returns the lowest address of `prefix` that no longer one of `prefixes` contains.
pub(super) fn find_address(prefix: IpNet, prefixes: &[IpNet]) -> Option<IpAddr> {
    let addresses = std::iter::once([0; 4]).chain((0..=255).map(|host| [10, 0, 0, host])).map(IpAddr::from);
    addresses.filter(|address| prefix.contains(address)).find(|address| {
        !prefixes.iter().any(|other| other.prefix_len() > prefix.prefix_len() && other.contains(address))
    })
}

/// Returns the longest match of `block` in `prefixes`, or the longer ones that replace it if they contain every address.
fn list_forwarding_prefixes(block: IpNet, prefixes: &[IpNet]) -> Vec<IpNet> {
    if find_address(block, prefixes).is_some() {
        return prefixes.iter().copied().filter(|prefix| prefix.contains(&block)).max().into_iter().collect();
    }
    let longer = prefixes.iter().copied().filter(|prefix| block.contains(prefix) && *prefix != block);
    let children = longer.clone().filter(|prefix| longer.clone().filter(|other| other.contains(prefix)).count() == 1);
    children.flat_map(|child| list_forwarding_prefixes(child, prefixes)).collect()
}

fn contains_valley<'a>(relations: impl Iterator<Item = &'a str> + Clone) -> bool {
    relations.tuple_combinations().any(|pair| matches!(pair, ("customer" | "peer", "provider" | "peer")))
}

#[derive(Clone)]
pub(super) struct Walker {
    pub(super) network: Network,
    pub(super) routes: Routes,
    /// The version before the change, in which selectors match too.
    pub(super) base: Option<Box<Walker>>,
}

impl Walker {
    pub(super) fn new(network: &Network, policy: &Sources) -> Self {
        Self { network: network.clone(), routes: compute_routes(network, policy), base: None }
    }

    pub(super) fn with_base(&self, base: &Self) -> Self {
        Self { base: Some(base.clone().into()), ..self.clone() }
    }

    /// Returns the live routers.
    pub(super) fn list_routers(&self) -> Vec<&str> {
        let routers = self.network.list_routers().filter(|&router| self.network.is_router_live(router));
        routers.map(|router| self.network.get_router_name(router)).collect()
    }

    /// Returns the destinations of this version and of its base.
    pub(super) fn list_prefixes(&self) -> Vec<IpNet> {
        self.list_versions().flat_map(|version| version.network.prefixes()).copied().unique().collect()
    }

    fn list_versions(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.base.as_deref())
    }

    /// Returns the region of `router` in each version that has it.
    pub(super) fn list_regions(&self, router: &str) -> impl Iterator<Item = &str> {
        let networks = self.list_versions().map(|version| &version.network);
        networks
            .filter(move |network| network.find_router(router).is_some())
            .map(move |network| get_region(network, router))
    }

    fn find_match(&self, address: impl Into<IpNet> + Copy, router: &str) -> Option<(IpNet, &Vec<String>)> {
        let routes = list_matches(&self.network, address)
            .into_iter()
            .filter_map(|prefix| Some((prefix, self.routes.get(&(prefix, router.to_owned()))?)));
        routes.into_iter().find(|(_, path)| !path.is_empty())
    }

    /// Returns the routers that a packet visits, or none if `router` has no match.
    pub(super) fn walk_packet(&self, address: impl Into<IpNet> + Copy, router: &str) -> Vec<String> {
        match self.find_match(address, router).map(|(_, path)| get_next_hop(path)) {
            None => Vec::new(),
            Some(next_hop) if next_hop == router => vec![router.to_owned()],
            Some(next_hop) => [vec![router.to_owned()], self.walk_packet(address, next_hop)].concat(),
        }
    }

    /// Returns the destination and the origination at which a packet ends.
    pub(super) fn find_end(&self, address: impl Into<IpNet> + Copy, router: &str) -> Option<(IpNet, Origin)> {
        let endpoint = self.walk_packet(address, router).pop()?;
        let (prefix, _) = self.find_match(address, &endpoint)?;
        Some((prefix, list_origins(&self.network, prefix).into_iter().find(|origin| origin.0 == endpoint)?))
    }

    /// Returns the longest destination of the inventory that contains `block`, unless it is a default route.
    pub(super) fn find_assignment(&self, block: impl Into<IpNet>) -> Option<IpNet> {
        list_matches(&self.network.without_events(), block).into_iter().find(|prefix| prefix.prefix_len() > 0)
    }

    pub(super) fn find_owner(&self, address: impl Into<IpNet> + Copy) -> Vec<Origin> {
        let mut announced =
            list_matches(&self.network, address).into_iter().map(|prefix| list_origins(&self.network, prefix));
        match self.find_assignment(address) {
            Some(prefix) => list_origins(&self.network.without_events(), prefix),
            None => announced.find(|origins| !origins.is_empty()).unwrap_or_default(),
        }
    }

    pub(super) fn find_outcome(&self, address: impl Into<IpNet> + Copy, router: &str) -> PacketOutcome {
        let Some((prefix, origin)) = self.find_end(address, router) else { return PacketOutcome::Dropped };
        let (owner, is_longest) = (self.find_owner(address), list_matches(&self.network, address)[0] == prefix);
        let leaves_model = self.find_class(prefix, &origin.0).is_some_and(|class| !class.is_empty());
        if origin.belongs_to(&owner) && (is_longest || leaves_model || owner.iter().any(|other| other.0 == origin.0)) {
            PacketOutcome::Delivered
        } else if is_longest {
            PacketOutcome::Dropped
        } else {
            PacketOutcome::Discarded
        }
    }

    pub(super) fn is_delivered(&self, address: impl Into<IpNet> + Copy, router: &str) -> bool {
        self.find_outcome(address, router) == PacketOutcome::Delivered
    }

    /// Returns the load of each link direction under the demands of `source`.
    pub(super) fn sum_loads(&self, source: &Network) -> BTreeMap<String, f64> {
        let mut loads = BTreeMap::new();
        for (target, router, rate) in source.list_demands() {
            for hop in self.walk_packet(target.addr(), router).windows(2) {
                *loads.entry(hop.join(" ")).or_default() += to_mbps(rate);
            }
        }
        loads
    }

    fn list_cells(&self, path: &[String], column: &str) -> Vec<&str> {
        let hops = path.iter().map(|name| self.network.find_router(name).unwrap()).tuple_windows();
        let arcs = hops.map(|(router, next_hop)| self.network.find_arcs(router, next_hop)[0]);
        arcs.map(|arc| self.network.get_link_attribute(arc, column).unwrap()).collect()
    }

    pub(super) fn sum_delays(&self, path: &[String]) -> u64 {
        self.list_cells(path, "delay_us").iter().map(|cell| cell.parse::<u64>().unwrap()).sum()
    }

    /// Returns what `neighbor` is to `router`, if they have a link.
    pub(super) fn find_relation(&self, router: &str, neighbor: &str) -> Option<&str> {
        let arcs = self.network.find_arcs(self.network.find_router(router)?, self.network.find_router(neighbor)?);
        self.network.get_link_attribute(*arcs.first()?, "relation")
    }

    pub(super) fn find_class(&self, prefix: IpNet, router: &str) -> Option<&str> {
        let originations = self.network.get_originations(self.network.find_destination(&prefix)?);
        let origination = originations.iter().find(|entry| self.network.get_router_name(entry.router) == router)?;
        Some(self.network.get_origination_attribute(*origination, "class").unwrap_or_default())
    }

    fn has_valley(&self, path: &[String], class: Option<&str>) -> bool {
        contains_valley(self.list_cells(path, "relation").into_iter().chain(class))
    }

    /// Returns whether the route to `prefix` along `path` has a valley with each cell that `source` has too.
    pub(super) fn has_valley_in(&self, source: &Self, prefix: IpNet, path: &[String]) -> bool {
        let relations = path
            .windows(2)
            .filter_map(|hop| [source, self].iter().find_map(|version| version.find_relation(&hop[0], &hop[1])));
        let class =
            path.last().and_then(|origin| source.find_class(prefix, origin).or(self.find_class(prefix, origin)));
        contains_valley(relations.chain(class))
    }

    /// Returns whether a route has a valley under the relations of the base, and the base's route has none.
    pub(super) fn has_new_valley_in_base(&self, key: &(IpNet, String)) -> bool {
        self.base.as_ref().is_some_and(|base| {
            self.has_valley_in(base, key.0, &self.routes[key])
                && !base.routes.get(key).is_some_and(|path| base.has_valley_in(base, key.0, path))
        })
    }

    /// Reads the region of a router in the base if `uses_base` and the base has that router.
    fn crosses_avoided_region(&self, path: &[String], uses_base: bool) -> bool {
        let get_region = |name| self.list_regions(name).take(1 + usize::from(uses_base)).last();
        let regions = path.iter().map(|name| if get_region(name) == Some("y") { 'y' } else { '-' }).join("");
        regions.trim_matches('y').contains('y')
    }

    /// Returns whether `path` extends to an origin of a match of `prefix` with no valley and no avoided transit.
    pub(super) fn has_alternative(&self, path: &[String], prefix: IpNet, uses_base: bool) -> bool {
        if self.has_valley(path, None) || self.crosses_avoided_region(path, uses_base) {
            return false;
        }
        let last = path.last().unwrap();
        let arcs = self.network.get_incoming_arcs(self.network.find_router(last).unwrap());
        let neighbors = (arcs.iter().filter(|&&arc| self.network.is_arc_up(arc)))
            .map(|&arc| self.network.get_router_name(self.network.get_sender(arc)).to_owned());
        let mut classes =
            list_matches(&self.network, prefix).into_iter().filter_map(|block| self.find_class(block, last));
        classes.any(|class| !self.has_valley(path, Some(class)))
            || (neighbors.filter(|neighbor| !path.contains(neighbor)))
                .any(|neighbor| self.has_alternative(&[path, &[neighbor]].concat(), prefix, uses_base))
    }

    fn names_prefix(&self, line: u32, prefix: IpNet) -> bool {
        match line {
            2 => (30..=31).contains(&prefix.prefix_len()) && prefix.addr() < IpAddr::from([10, 0, 0, 16]),
            3 => prefix.prefix_len() > 0,
            7 => {
                list_matches(&self.network, IpAddr::from([10, 0, 0, 5])).first() == Some(&prefix)
                    || prefix.to_string() == "10.0.0.8/29"
            }
            LINE_WITHOUT_ADDRESS => prefix.to_string() == "10.0.0.8/29",
            _ => true,
        }
    }

    /// Returns whether the base selects the packets of `prefix`. An address selects only its longest prefix in both versions.
    fn is_selected_by_base(&self, line: u32, prefix: IpNet) -> bool {
        let longest =
            self.list_prefixes().into_iter().filter(|other| other.contains(&IpAddr::from([10, 0, 0, 5]))).max();
        let line = if line == 7 && longest != Some(prefix) { LINE_WITHOUT_ADDRESS } else { line };
        self.base.as_ref().is_some_and(|base| base.selects_match(line, prefix))
    }

    /// Returns whether the `to` of `line` selects the packets of `prefix`, which is a destination.
    fn selects_packets(&self, line: u32, prefix: IpNet) -> bool {
        self.names_prefix(line, prefix)
            || list_matches(&self.network, prefix).get(1).is_some_and(|&parent| {
                let is_announced = self.find_assignment(prefix).is_some_and(|assignment| assignment != prefix);
                (is_announced || find_address(parent, self.network.prefixes()).is_none())
                    && self.selects_packets(line, parent)
            })
    }

    /// Returns an address of the packets of `prefix`, if `line` judges them.
    fn find_checked_address(&self, line: u32, prefix: IpNet) -> Option<IpAddr> {
        let is_followed = match list_matches(&self.network, prefix).first() {
            Some(&found) => line != 2 || found.prefix_len() > 0,
            None => [2, 3, 7].contains(&line),
        };
        let is_checked = is_followed && (self.selects_match(line, prefix) || self.is_selected_by_base(line, prefix));
        find_address(prefix, &self.list_prefixes())
            .filter(|_| is_checked || self.is_fallback(self, line, prefix) || self.was_fallback(line, prefix))
    }

    /// Returns whether `prefix` has the packets of a block of `line` that is no destination, here and in `version`.
    fn is_fallback(&self, version: &Self, line: u32, prefix: IpNet) -> bool {
        let block: IpNet = "10.0.0.8/29".parse().unwrap();
        if line != 7 || [self, version].iter().any(|version| version.network.prefixes().contains(&block)) {
            return false;
        }
        let matches = list_matches(&version.network, prefix);
        // An event has taken its packets from the next longest match.
        let is_announced = block.contains(&prefix)
            && matches.first() == Some(&prefix)
            && version.find_assignment(prefix).is_some_and(|assignment| assignment != prefix);
        (is_announced && self.is_fallback(version, line, matches[1]))
            || (list_forwarding_prefixes(block, &self.list_prefixes()).contains(&prefix)
                && matches.first().is_some_and(|found| {
                    found.prefix_len() > 0
                        && list_forwarding_prefixes(block, version.network.prefixes()).contains(found)
                }))
    }

    /// Returns whether `prefix` has an address that the base judges as part of a block of `line` that is no destination.
    fn was_fallback(&self, line: u32, prefix: IpNet) -> bool {
        let (block, prefixes): (IpNet, _) = ("10.0.0.8/29".parse().unwrap(), self.list_prefixes());
        let base = self.base.as_deref().filter(|base| line == 7 && !base.network.prefixes().contains(&block));
        base.is_some_and(|base| {
            let forwarding_prefixes = list_forwarding_prefixes(block, base.network.prefixes());
            (8..16).map(|host| IpAddr::from([10, 0, 0, host])).any(|address| {
                let base_match = list_matches(&base.network, address).first().copied();
                prefixes.iter().filter(|prefix| prefix.contains(&address)).max() == Some(&prefix)
                    && base_match.is_some_and(|found| found.prefix_len() > 0 && forwarding_prefixes.contains(&found))
            })
        })
    }

    /// Returns whether `line` selects the longest match of `prefix`, unless that is a covering default route.
    fn selects_match(&self, line: u32, prefix: IpNet) -> bool {
        let found = list_matches(&self.network, prefix).first().copied();
        found.is_some_and(|found| (found == prefix || found.prefix_len() > 0) && self.selects_packets(line, found))
    }

    /// Returns the violations of the base with which those of [`Self::list_violations`] are compared.
    pub(super) fn list_base_violations(&self, line: u32) -> Violations {
        let (base, prefixes) = (self.base.as_ref().unwrap(), self.list_prefixes());
        if line > LAST_PACKET_LINE {
            return base.list_violations(line);
        }
        base.judge_packets(line, &prefixes, |prefix| {
            let covering = list_matches(&self.network, prefix)
                .first()
                .copied()
                .filter(|_| base.network.prefixes().contains(&prefix));
            let was_checked = self.is_selected_by_base(line, prefix)
                || self.is_fallback(base, line, prefix)
                || (self.was_fallback(line, prefix)
                    && (base.network.prefixes().contains(&prefix) || !self.selects_match(line, prefix)))
                || covering.is_some_and(|found| found == prefix || base.names_prefix(line, found));
            find_address(prefix, &prefixes).filter(|_| was_checked)
        })
    }

    /// Returns the violations of line `line` of [`ASSERTIONS`], which must not be `only-change`.
    pub(super) fn list_violations(&self, line: u32) -> Violations {
        if line > LAST_PACKET_LINE {
            let routes = self.routes.iter().filter(|&(key @ (prefix, router), path)| match (line, path.last()) {
                (_, None) => false,
                (VALLEY_FREE_LINE, Some(_)) => {
                    self.has_valley_in(self, *prefix, path) || self.has_new_valley_in_base(key)
                }
                _ => self.list_regions(router).contains(&"z"),
            });
            return routes.map(|(key, path)| (key.clone(), (None, path.clone()))).collect();
        }
        self.judge_packets(line, &self.list_prefixes(), |prefix| self.find_checked_address(line, prefix))
    }

    fn judge_packets(
        &self,
        line: u32,
        prefixes: &[IpNet],
        select_address: impl Fn(IpNet) -> Option<IpAddr>,
    ) -> Violations {
        let addresses = prefixes.iter().filter_map(|&prefix| Some((prefix, select_address(prefix)?)));
        let violations = addresses.cartesian_product(self.list_routers()).filter_map(|((prefix, address), router)| {
            let (path, is_outside_z) =
                (self.walk_packet(address, router), self.list_regions(router).any(|region| region != "z"));
            let value = match line {
                5 | 6 => Some(self.sum_delays(&path)),
                7 => Some(path.len().saturating_sub(1) as u64),
                _ => None,
            };
            let is_violation = match line {
                1 => is_outside_z && router != "n00" && !self.is_delivered(address, router),
                2 => self.is_delivered(address, router),
                3 => path.last().is_some_and(|endpoint| {
                    self.list_regions(endpoint).filter(|&region| region == "x").count() < self.list_versions().count()
                }),
                AVOID_LINE => self.crosses_avoided_region(&path, false) || self.crosses_avoided_region(&path, true),
                5 => is_outside_z && value > Some(9),
                6 => value > Some(14),
                _ => value > Some(2),
            };
            is_violation.then(|| ((prefix, router.to_owned()), (value, path)))
        });
        violations.collect()
    }
}
