//! The AS numbers, addresses and interfaces of an inventory.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Bindings, Network, Origination, RouterId, parse_integer};
use metaroute_policy::Metric;
use std::collections::HashMap;
use std::net::Ipv4Addr;

pub(crate) struct Inventory {
    /// In ascending order.
    pub internal_routers: Vec<RouterId>,
    /// By router.
    pub asns: Vec<u32>,
    pub loopbacks: HashMap<RouterId, Ipv4Addr>,
    /// By the arc over which an internal router learns from an external one: the address of that neighbor.
    pub neighbor_addresses: HashMap<ArcId, Ipv4Addr>,
    /// By arc between internal routers: the interface of its receiver, and its OSPF cost.
    pub interfaces: HashMap<ArcId, (String, u16)>,
    /// The IPv4 originations of each internal router.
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
        let own_originations =
            originations.filter(|(prefix, own)| prefix.addr().is_ipv4() && !bound.is_external(own.router));
        let mut inventory = Self {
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
                let subject = format!("routers.csv: `router_id` of {name}");
                let loopback =
                    read_cell(get_cell("router_id"), &subject, "its IPv4 loopback address", |text| text.parse().ok())?;
                inventory.loopbacks.insert(router, loopback);
            }
        }
        let arcs = network.list_physical_links().flat_map(|link| link.arcs());
        for arc in arcs.filter(|&arc| !bound.is_external(network.get_receiver(arc))) {
            inventory.read_arc(network, arc, bound.is_external(network.get_sender(arc)), &bound.overlay.metric)?;
        }
        inventory.check_consistency(network)?;
        Ok(inventory)
    }

    fn read_arc(&mut self, network: &Network, arc: ArcId, is_external: bool, metric: &Metric) -> Result<(), String> {
        let is_forward = arc == arc.link().forward_arc();
        let ends = arc.link().arcs().map(|arc| network.get_router_name(network.get_receiver(arc))).join(" ");
        let locate =
            |column: &str| (network.get_link_attribute(arc, column), format!("links.csv: `{column}` of {ends}"));
        if is_external {
            let (cell, subject) = locate(if is_forward { "neighbor_address" } else { "router_address" });
            let address =
                read_cell(cell, &subject, "the IPv4 address of the external router", |text| text.parse().ok())?;
            self.neighbor_addresses.insert(arc, address);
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
        if let Some(address) = self.internal_routers.iter().map(|router| self.loopbacks[router]).duplicates().next() {
            return Err(format!("routers.csv: two routers have the `router_id` {address}"));
        }
        for &router in &self.internal_routers {
            let arcs = network.get_incoming_arcs(router).iter();
            let addresses = arcs.clone().filter_map(|arc| Some(self.neighbor_addresses.get(arc)?.to_string()));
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
        let ipv6 = network.prefixes().iter().find(|prefix| prefix.addr().is_ipv6());
        order
            .into_iter()
            .chain(ipv6.map(|prefix| format!("only IPv4 is configured, so {prefix} is not routed")))
            .collect()
    }
}
