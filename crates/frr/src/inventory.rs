//! The AS numbers, addresses and interfaces of an inventory.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Bindings, Network, Origination, RouterId, parse_integer};
use metaroute_policy::Metric;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Family {
    Ipv4,
    Ipv6,
}

impl Family {
    pub(crate) fn from_address(address: IpAddr) -> Self {
        if address.is_ipv4() { Self::Ipv4 } else { Self::Ipv6 }
    }

    pub(crate) fn get_name(self) -> &'static str {
        ["IPv4", "IPv6"][self as usize]
    }

    /// The word that starts FRR's commands for it.
    pub(crate) fn get_keyword(self) -> &'static str {
        ["ip", "ipv6"][self as usize]
    }

    pub(crate) fn get_igp(self) -> &'static str {
        ["ospf", "ospf6"][self as usize]
    }

    /// The next hop of discarded packets (RFC 7600 and RFC 6666).
    pub(crate) fn get_discard_address(self) -> IpAddr {
        [Ipv4Addr::new(192, 0, 0, 8).into(), Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 1).into()][self as usize]
    }
}

pub(crate) struct Inventory {
    /// In ascending order.
    pub internal_routers: Vec<RouterId>,
    /// By router.
    pub asns: Vec<u32>,
    /// The configured ones. IPv6 is among them if an internal router has a `loopback_ipv6`.
    pub families: Vec<Family>,
    /// By family.
    pub has_destinations: [bool; 2],
    /// By internal router, then by family.
    loopbacks: HashMap<RouterId, Vec<IpAddr>>,
    /// By the arc over which an internal router learns from an external one, then by family: the address of that neighbor.
    pub neighbor_addresses: HashMap<ArcId, [Option<IpAddr>; 2]>,
    /// By arc between internal routers: the interface of its receiver, and its OSPF cost.
    pub interfaces: HashMap<ArcId, (String, u16)>,
    /// The originations of each internal router.
    pub originations: HashMap<RouterId, Vec<(IpNet, Origination)>>,
}

fn read_cell<T>(
    cell: Option<&str>,
    subject: &str,
    expected: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<T, String> {
    cell.and_then(parse)
        .ok_or_else(|| format!("{subject} is {:?}; `export frr` needs {expected}", cell.unwrap_or_default()))
}

impl Inventory {
    /// Fails with a message that names the first cell that is missing or invalid.
    pub(crate) fn new(network: &Network, bindings: &Bindings) -> Result<Self, String> {
        let bound = bindings.overlay().expect("the policy has an overlay");
        let originations = network
            .list_destinations()
            .flat_map(|id| network.get_originations(id).iter().map(move |&own| (network.get_prefix(id), own)));
        let own_originations = originations.filter(|(_, own)| !bound.is_external(own.router));
        let has_loopback =
            |router| !bound.is_external(router) && network.get_router_attribute(router, "loopback_ipv6").is_some();
        let mut inventory = Self {
            families: [Family::Ipv4]
                .into_iter()
                .chain(network.list_routers().any(has_loopback).then_some(Family::Ipv6))
                .collect(),
            has_destinations: [true, false]
                .map(|is_ipv4| network.prefixes().iter().any(|prefix| prefix.addr().is_ipv4() == is_ipv4)),
            originations: own_originations.into_group_map_by(|(_, own)| own.router),
            internal_routers: network.list_routers().filter(|&router| !bound.is_external(router)).collect(),
            asns: Vec::new(),
            loopbacks: HashMap::new(),
            neighbor_addresses: HashMap::new(),
            interfaces: HashMap::new(),
        };
        for router in network.list_routers() {
            let (get_cell, name) =
                (|column| network.get_router_attribute(router, column), network.get_router_name(router));
            if !bound.is_external(router) && name.contains(['/', '\\']) {
                return Err(format!("routers.csv: {name} cannot be the name of a file"));
            }
            let parse_asn = |text: &str| parse_integer(text)?.try_into().ok().filter(|&asn| asn != 0);
            inventory.asns.push(read_cell(
                get_cell("asn"),
                &format!("routers.csv: `asn` of {name}"),
                "an AS number",
                parse_asn,
            )?);
            if !bound.is_external(router) {
                let read_loopback = |&family: &Family| {
                    let column = ["router_id", "loopback_ipv6"][family as usize];
                    let parse =
                        |text: &str| text.parse().ok().filter(|&address| Family::from_address(address) == family);
                    read_cell(
                        get_cell(column),
                        &format!("routers.csv: `{column}` of {name}"),
                        &format!("its {} loopback address", family.get_name()),
                        parse,
                    )
                };
                inventory.loopbacks.insert(router, inventory.families.iter().map(read_loopback).try_collect()?);
            }
        }
        let arcs = network.list_physical_links().flat_map(|link| link.arcs());
        for arc in arcs.filter(|&arc| !bound.is_external(network.get_receiver(arc))) {
            inventory.read_arc(network, arc, bound.is_external(network.get_sender(arc)), &bound.overlay.metric)?;
        }
        inventory.check_consistency(network)?;
        Ok(inventory)
    }

    pub(crate) fn get_loopback(&self, router: RouterId, family: Family) -> IpAddr {
        self.loopbacks[&router][family as usize]
    }

    fn read_arc(&mut self, network: &Network, arc: ArcId, is_external: bool, metric: &Metric) -> Result<(), String> {
        let is_forward = arc == arc.link().forward_arc();
        let ends = arc.link().arcs().map(|arc| network.get_router_name(network.get_receiver(arc))).join(" ");
        let locate =
            |column: &str| (network.get_link_attribute(arc, column), format!("links.csv: `{column}` of {ends}"));
        if is_external {
            let (column, mut addresses) = (if is_forward { "neighbor_address" } else { "router_address" }, [None; 2]);
            for (cell, subject) in [column, &format!("{column}_ipv6")].map(locate) {
                let is_usable = |address: &IpAddr| {
                    let family = Family::from_address(*address);
                    self.families.contains(&family) && addresses[family as usize].is_none()
                };
                if cell.is_some() || addresses == [None; 2] {
                    let expected =
                        "one address of the external router for each family, and for IPv6 the column `loopback_ipv6`";
                    let address = read_cell(cell, &subject, expected, |text| text.parse().ok().filter(is_usable))?;
                    addresses[Family::from_address(address) as usize] = Some(address);
                }
            }
            self.neighbor_addresses.insert(arc, addresses);
            return Ok(());
        }
        let (cell, subject) = locate(if is_forward { "router_interface" } else { "neighbor_interface" });
        let is_name = |text: &str| text.chars().all(|character| character.is_ascii_graphic());
        let interface =
            read_cell(cell, &subject, "the name of an interface", |text| is_name(text).then(|| text.to_owned()))?;
        let cost = match metric {
            Metric::Constant(cost) => (*cost).try_into().map_err(|_| format!("OSPF cannot have the cost {cost}"))?,
            Metric::Column(column) => {
                let (cell, subject) = locate(column);
                read_cell(cell, &subject, "an OSPF cost of at most 65535", |text| parse_integer(text)?.try_into().ok())?
            }
        };
        self.interfaces.insert(arc, (interface, cost));
        Ok(())
    }

    fn check_consistency(&self, network: &Network) -> Result<(), String> {
        let (get_name, own_as) =
            (|router| network.get_router_name(router), self.internal_routers.first().map(|id| self.asns[id.index()]));
        let is_misplaced =
            |router: &RouterId| (Some(self.asns[router.index()]) == own_as) != self.loopbacks.contains_key(router);
        if let Some(router) = network.list_routers().find(is_misplaced) {
            return Err(format!(
                "routers.csv: exactly the internal routers must have one `asn`, which fails for {}",
                get_name(router)
            ));
        }
        if let Some(address) =
            self.internal_routers.iter().flat_map(|router| &self.loopbacks[router]).duplicates().next()
        {
            return Err(format!("routers.csv: two routers have the loopback address {address}"));
        }
        for &router in &self.internal_routers {
            let arcs = network.get_incoming_arcs(router).iter();
            let addresses = arcs
                .clone()
                .filter_map(|arc| self.neighbor_addresses.get(arc))
                .flatten()
                .flatten()
                .map(IpAddr::to_string);
            if let Some(name) =
                addresses.chain(arcs.filter_map(|arc| Some(self.interfaces.get(arc)?.0.clone()))).duplicates().next()
            {
                return Err(format!("links.csv: two links of {} have {name}", get_name(router)));
            }
        }
        Ok(())
    }

    pub(crate) fn list_warnings(&self, network: &Network) -> Vec<String> {
        let mut pairs = self.internal_routers.iter().tuple_windows();
        let order = pairs.find(|(first, second)| self.loopbacks[first] > self.loopbacks[second]).map(|(&first, &second)| {
            let [first, second] = [first, second].map(|router| network.get_router_name(router));
            format!("{second} has a lower `router_id` than {first}; of two equally near exits, FRR selects the lower ID and not the first name")
        });
        let ipv6 =
            network.prefixes().iter().find(|prefix| !self.families.contains(&Family::from_address(prefix.addr())));
        order
            .into_iter()
            .chain(ipv6.map(|prefix| format!("routers.csv has no `loopback_ipv6`, so {prefix} is not routed")))
            .collect()
    }
}
