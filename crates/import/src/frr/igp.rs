//! The interfaces of the routers, and the links of their IGP.

use super::Router;
use super::configuration::{Configuration, split_negation};
use super::statement::{Block, Statement, Status};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use std::net::{IpAddr, Ipv4Addr};

/// FRR's defaults, in Mbit/s. The second applies to an interface that reports no speed.
const REFERENCE_BANDWIDTH: f64 = 100_000.0;
const DEFAULT_BANDWIDTH: f64 = 10_000.0;
const DEFAULT_ISIS_METRIC: u32 = 10;
pub(super) const SHUT_DOWN: Status = Status::Ignored("the interface is shut down");

pub(super) struct Address<'a> {
    pub statement: &'a Statement<'a>,
    pub interface: &'a str,
    pub address: IpAddr,
    /// The connected prefix, which is that of the peer if the statement names one.
    pub subnet: IpNet,
}

/// Yields the addresses of the interfaces that are not shut down.
pub(super) fn list_addresses<'a>(configuration: &Configuration<'a>) -> impl Iterator<Item = Address<'a>> {
    list_interfaces(configuration).flat_map(|interface| {
        let statements = configuration.list_statements(Block::Interface(interface));
        statements.filter_map(|statement| statement.mark_parsed(parse_address(statement)))
    })
}

fn parse_address<'a>(statement: &'a Statement<'a>) -> Option<Address<'a>> {
    let Block::Interface(interface) = statement.block else { return None };
    let (address, subnet) = match statement.words[..] {
        ["ip" | "ipv6", "address", address, "peer", subnet, ..] => (address, subnet),
        ["ip" | "ipv6", "address", subnet, ..] => (subnet.split_once('/')?.0, subnet),
        _ => return None,
    };
    Some(Address {
        statement,
        interface,
        address: address.parse().ok()?,
        subnet: subnet.parse::<IpNet>().ok()?.trunc(),
    })
}

/// The interfaces and subnets of one router, each with whether any interface that has it is not shut down.
pub(super) struct Attachments<'a> {
    interfaces: HashMap<&'a str, bool>,
    subnets: HashMap<IpNet, bool>,
}

impl<'a> Attachments<'a> {
    pub(super) fn new(configuration: &Configuration<'a>) -> Self {
        let mut interfaces: HashMap<_, _> = list_interfaces(configuration).map(|name| (name, true)).collect();
        let mut subnets = HashMap::default();
        for (&block, statements) in &configuration.blocks {
            let Block::Interface(name) = block else { continue };
            let is_up = *interfaces.entry(name).or_default();
            for address in statements.iter().filter_map(|statement| parse_address(statement)) {
                *subnets.entry(address.subnet).or_default() |= is_up;
            }
        }
        Self { interfaces, subnets }
    }

    /// Whether `neighbor`, an interface or an address, is connected only by interfaces that are shut down.
    pub(super) fn is_shut_down(&self, neighbor: &str) -> bool {
        let Ok(address) = neighbor.parse::<IpAddr>() else { return self.interfaces.get(neighbor) == Some(&false) };
        let subnets = std::iter::successors(Some(IpNet::from(address)), IpNet::supernet);
        subnets.filter_map(|subnet| self.subnets.get(&subnet)).max() == Some(&false)
    }
}

fn list_interfaces<'a>(configuration: &Configuration<'a>) -> impl Iterator<Item = &'a str> {
    configuration.blocks.iter().filter_map(|(&block, statements)| {
        let Block::Interface(name) = block else { return None };
        if configuration.find_value(block, |words| parse_flag(words, &["shutdown"])) == Some(true) {
            statements.iter().for_each(|statement| statement.mark(SHUT_DOWN));
            return None;
        }
        Some(name)
    })
}

fn parse_flag(words: &[&str], command: &[&str]) -> Option<bool> {
    let (is_enabled, words) = split_negation(words);
    (words == command).then_some(is_enabled)
}

/// An interface that runs the IGP.
pub(super) struct Interface<'a> {
    /// An index into the routers.
    pub router: usize,
    pub name: &'a str,
    pub cost: u32,
    pub addresses: Vec<Address<'a>>,
    pub is_passive: bool,
    /// The statement that enables the IGP, and the OSPF area or the IS-IS level.
    statement: &'a Statement<'a>,
    area: String,
    description: &'a [&'a str],
}

pub(super) fn is_loopback(name: &str) -> bool {
    name.starts_with("lo") || name.starts_with("dummy")
}

/// Returns the interfaces that run OSPF, or IS-IS if there are none.
pub(super) fn list_igp_interfaces<'a>(routers: &'a [Router<'a>]) -> Vec<Interface<'a>> {
    let list_all = |read: &dyn Fn(&'a Configuration<'a>, &mut Interface<'a>) -> Option<()>| {
        let mut interfaces = Vec::new();
        for (router, Router { configuration, .. }) in routers.iter().enumerate() {
            let mut addresses = list_addresses(configuration).into_group_map_by(|address| address.interface);
            for name in list_interfaces(configuration) {
                let statements = &configuration.blocks[&Block::Interface(name)];
                let description =
                    statements.iter().find_map(|own| own.words.strip_prefix(&["description"])).unwrap_or_default();
                let (addresses, area) = (addresses.remove(name).unwrap_or_default(), String::new());
                let mut interface = Interface {
                    router,
                    name,
                    cost: 0,
                    addresses,
                    is_passive: is_loopback(name),
                    statement: statements[0],
                    area,
                    description,
                };
                interfaces.extend(read(configuration, &mut interface).map(|()| interface));
            }
        }
        interfaces
    };
    Some(list_all(&read_ospf)).filter(|interfaces| !interfaces.is_empty()).unwrap_or_else(|| list_all(&read_isis))
}

/// Completes `interface`, or returns `None` unless it runs OSPF.
fn read_ospf<'a>(configuration: &'a Configuration<'a>, interface: &mut Interface<'a>) -> Option<()> {
    let (block, name) = (Block::Interface(interface.name), interface.name);
    let parse_area = |text: &str| text.parse::<u32>().ok().or(text.parse().ok().map(Ipv4Addr::to_bits));
    let own_area = configuration.find_statement(block, |words| match words {
        ["ip", "ospf", .., "area", area] => parse_area(area),
        _ => None,
    });
    let (statement, area) = own_area.or(configuration.find_statement(Block::Ospf, |words| {
        let ["network", network, "area", area] = words else { return None };
        let network: IpNet = network.parse().ok()?;
        parse_area(area).filter(|_| interface.addresses.iter().any(|own| network.contains(&own.address)))
    }))?;
    (interface.statement, interface.area) = (statement, area.to_string());
    let is_passive = [
        (block, &["ip", "ospf", "passive"][..]),
        (Block::Ospf, &["passive-interface", name]),
        (Block::Ospf, &["passive-interface", "default"]),
    ]
    .map(|(block, command)| configuration.find_value(block, |words| parse_flag(words, command)));
    interface.is_passive |= is_passive.into_iter().flatten().next() == Some(true);
    let reference =
        configuration.find_argument(Block::Ospf, &["auto-cost", "reference-bandwidth"]).unwrap_or(REFERENCE_BANDWIDTH);
    let (cost, bandwidth) = (
        configuration.find_argument(block, &["ip", "ospf", "cost"]),
        configuration.find_argument(block, &["bandwidth"]),
    );
    if cost.is_none() && bandwidth.is_none() && !interface.is_passive {
        configuration.blocks[&block][0].mark(Status::Approximated(
            "the OSPF cost depends on the speed of the interface, for which 10 Gbit/s is assumed",
        ));
    }
    interface.cost =
        cost.unwrap_or((reference / bandwidth.unwrap_or(DEFAULT_BANDWIDTH)).round() as u32).clamp(1, u16::MAX.into());
    // The model has one IGP for both families, so OSPFv3 is imported only where it agrees.
    let mut statements = configuration.list_statements(block);
    let ipv6_cost =
        statements.find_map(|own| own.words.strip_prefix(&["ipv6", "ospf6", "cost"])?.first()?.parse().ok());
    if ipv6_cost == cost || interface.is_passive {
        let is_ospf6 = |words: &[&str]| {
            matches!(words, ["ipv6", "ospf6", "area" | "cost", _] | ["ipv6", "ospf6", "passive"]).then_some(())
        };
        configuration.find_value(block, is_ospf6);
        configuration.find_value(Block::Ospf6, |words| words.starts_with(&["interface", name, "area"]).then_some(()));
    }
    Some(())
}

fn read_isis<'a>(configuration: &'a Configuration<'a>, interface: &mut Interface<'a>) -> Option<()> {
    let block = Block::Interface(interface.name);
    interface.statement = configuration
        .find_statement(block, |words| matches!(words, ["ip" | "ipv6", "router", "isis", _]).then_some(()))?
        .0;
    interface.is_passive |=
        configuration.find_value(block, |words| parse_flag(words, &["isis", "passive"])) == Some(true);
    let levels = [(block, &["isis", "circuit-type"][..]), (Block::Isis, &["is-type"])]
        .map(|(block, command)| configuration.find_argument::<String>(block, command));
    interface.area =
        if levels.iter().flatten().any(|level| level == "level-1") { "level-1" } else { "level-2" }.to_owned();
    let metrics = [&["isis", "metric", &interface.area][..], &["isis", "metric"]]
        .map(|command| configuration.find_argument(block, command));
    interface.cost = metrics.into_iter().flatten().next().unwrap_or(DEFAULT_ISIS_METRIC).max(1);
    Some(())
}

/// Returns the two ends of each link: interfaces in one subnet, or else those whose descriptions or names have each other's router.
pub(super) fn pair_interfaces<'a>(routers: &[Router], interfaces: &'a [Interface<'a>]) -> Vec<[&'a Interface<'a>; 2]> {
    let active = interfaces.iter().enumerate().filter(|(_, interface)| !interface.is_passive);
    let subnets = active.clone().flat_map(|(index, interface)| {
        let is_shared = |own: &&Address| !matches!(own.address, IpAddr::V6(address) if address.is_unicast_link_local());
        interface.addresses.iter().filter(is_shared).map(move |own| match own.subnet.contains(&own.address) {
            true => ([own.subnet; 2], index),
            false => ([own.subnet.min(own.address.into()), own.subnet.max(own.address.into())], index),
        })
    });
    let pairs = subnets
        .into_group_map()
        .into_values()
        .flat_map(|members| members.into_iter().tuple_combinations().collect_vec());
    let mut pairs =
        pairs.filter(|&(first, second)| interfaces[first].router != interfaces[second].router).collect_vec();
    let list_paired = |pairs: &[(usize, usize)]| {
        pairs.iter().flat_map(|&(first, second)| [first, second]).collect::<foldhash::HashSet<_>>()
    };

    let (paired, indexes) = (
        list_paired(&pairs),
        routers.iter().enumerate().map(|(index, router)| (&*router.name, index)).collect::<HashMap<_, _>>(),
    );
    let described = active.clone().filter(|(index, _)| !paired.contains(index)).filter_map(|(index, interface)| {
        let other = interface
            .list_description_words()
            .filter_map(|word| indexes.get(word))
            .find(|&&other| other != interface.router)?;
        Some(((interface.router.min(*other), interface.router.max(*other)), index))
    });
    for members in described.into_group_map().into_values() {
        let names_other =
            |own: usize, other: usize| interfaces[own].list_description_words().contains(&interfaces[other].name);
        let is_link = |&(first, second): &(usize, usize)| {
            interfaces[first].router != interfaces[second].router
                && (members.len() == 2 || names_other(first, second) && names_other(second, first))
        };
        pairs.extend(members.iter().copied().tuple_combinations().filter(is_link));
    }

    pairs.retain(|&(first, second)| interfaces[first].area == interfaces[second].area);
    let (paired, main_area) = (
        list_paired(&pairs),
        active.clone().map(|(_, own)| &own.area).counts().into_iter().max_by_key(|&(area, count)| (count, area)),
    );
    for (index, interface) in active {
        if !paired.contains(&index) {
            let reason = "no other router has an interface in its area and its subnet, or whose description or name has this router";
            routers[interface.router].configuration.blocks[&Block::Interface(interface.name)][0]
                .mark(Status::Omitted(reason));
        } else if main_area.is_some_and(|(area, _)| *area != interface.area) {
            interface
                .statement
                .mark(Status::Approximated("all areas and levels of the IGP are one, with the shortest paths"));
        }
    }
    pairs.into_iter().sorted().dedup().map(|(first, second)| [&interfaces[first], &interfaces[second]]).collect()
}

impl Interface<'_> {
    /// Yields the words of the description, and the ends of the name, such as `core-1` and `1` of `to-core-1`.
    fn list_description_words(&self) -> impl Iterator<Item = &str> {
        let endings = self.name.match_indices(['-', '_']).map(|(index, _)| &self.name[index + 1..]);
        self.description.iter().flat_map(|word| word.split([':', ',', '(', ')', '[', ']', '"'])).chain(endings)
    }
}
