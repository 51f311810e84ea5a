//! The routes that external routers announce, as rows of `destinations.csv`.

use crate::error::ParseError;
use crate::input::Input;
use crate::prefix_table::{DumpedRoute, find_path, visit_dumped_routes};
use crate::{Assumptions, Format, ImportError, ImportedNetwork};
use bgpkit_parser::models::{Community, MetaCommunity};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, NetworkFiles, RouterId, parse_integer, parse_prefix, parse_table};
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::{net::IpAddr, path::Path};

const COLUMNS: [&str; 3] = ["as_path", "communities", "med"];

/// The cells of [`COLUMNS`] for each prefix and neighbor.
#[derive(Default)]
struct Announcements {
    rows: BTreeMap<(IpNet, RouterId), [String; 3]>,
    /// Those that have had another, different route.
    conflicts: BTreeSet<(IpNet, RouterId)>,
}

impl Announcements {
    fn add_route(&mut self, key: (IpNet, RouterId), cells: [String; 3]) {
        match self.rows.entry(key) {
            Entry::Vacant(entry) => _ = entry.insert(cells),
            Entry::Occupied(entry) => self.conflicts.extend((*entry.get() != cells).then_some(key)),
        }
    }
}

/// Returns the network in `directory`, in which the routes of the file at `path` replace the rows of each neighbor that has
/// sent any. The file is an MRT table dump or a CSV table.
pub fn import_announcements(
    directory: &Path,
    path: &Path,
    allow_truncated: bool,
) -> Result<ImportedNetwork, ImportError> {
    let (files, input, mut assumptions) =
        (NetworkFiles::read(directory)?, Input { path, allow_truncated }, Assumptions::default());
    let network = files.parse()?;
    let Announcements { rows, conflicts } = match input.open()? {
        (reader, Some(mrt_type)) => {
            let (mut dump, peers) = (Dump::default(), Peers::new(&network));
            visit_dumped_routes(input, (reader, mrt_type), &mut assumptions, |route| dump.add_route(route, &peers))?;
            dump.omissions.into_iter().for_each(|(reason, subject)| assumptions.record_omission(reason, subject));
            dump.announcements
        }
        (reader, None) => parse_announcements(path, &input.read_text(reader, &mut assumptions)?, &network)?,
    };
    if rows.is_empty() {
        let message = "no route is from a neighbor in the network; an MRT peer is found by `neighbor_address` in links.csv, \
            or else by an `asn` that one router has";
        return Err(ParseError::new(None, message).locate(path));
    }
    for (prefix, neighbor) in conflicts {
        let subject = format!("route of {} to {prefix}", network.get_router_name(neighbor));
        assumptions.record_omission("a neighbor has one route to a prefix, so only its first is kept", subject);
    }
    let neighbors: BTreeSet<_> = rows.keys().map(|&(_, neighbor)| neighbor).collect();
    for &neighbor in neighbors.iter().filter(|&&neighbor| network.get_incoming_arcs(neighbor).len() > 1) {
        let (subject, count) =
            (format!("router {}", network.get_router_name(neighbor)), network.get_incoming_arcs(neighbor).len());
        assumptions.record_value(
            "sessions",
            "a neighbor announces each of its routes on all of its links",
            subject,
            count,
        );
    }
    let regions = network.list_routers().map(|router| network.get_router_attribute(router, "region"));
    let files = NetworkFiles { destinations: format_destinations(&network, &neighbors, &rows), ..files };
    Ok(ImportedNetwork {
        format: Format::Announcements,
        files,
        policy_files: Vec::new(),
        region_count: regions.unique().count(),
        assumptions,
    })
}

fn parse_announcements(path: &Path, text: &str, network: &Network) -> Result<Announcements, ImportError> {
    let mut announcements = Announcements::default();
    for (line, mut row) in parse_table(&path.display().to_string(), text, &["prefix", "neighbor", "as_path"])? {
        let refuse = |message: String| ParseError::new(line, message).locate(path);
        let [prefix, router, neighbor] =
            ["prefix", "router", "neighbor"].map(|name| row.remove(name).unwrap_or_default());
        let find_router =
            |name| network.find_router(name).ok_or_else(|| refuse(format!("the network has no router {name:?}")));
        let neighbor_id = find_router(&neighbor)?;
        if !router.is_empty() && network.find_arcs(find_router(&router)?, neighbor_id).is_empty() {
            return Err(refuse(format!("the network has no link between {router:?} and {neighbor:?}")));
        }
        let prefix = parse_prefix(&prefix).map_err(|problem| refuse(problem.to_string()))?;
        announcements.add_route((prefix, neighbor_id), COLUMNS.map(|name| row.remove(name).unwrap_or_default()));
    }
    Ok(announcements)
}

/// The routers by their addresses and by their AS.
struct Peers {
    by_address: HashMap<IpAddr, HashSet<RouterId>>,
    by_asn: HashMap<u64, HashSet<RouterId>>,
}

impl Peers {
    fn new(network: &Network) -> Self {
        let mut peers = Self { by_address: HashMap::default(), by_asn: HashMap::default() };
        for arc in network.list_arcs() {
            let router = network.get_receiver(arc);
            network
                .list_arc_addresses(arc)
                .for_each(|address| _ = peers.by_address.entry(address).or_default().insert(router));
            let asn = network.get_router_attribute(router, "asn").and_then(parse_integer);
            asn.into_iter().for_each(|asn| _ = peers.by_asn.entry(asn).or_default().insert(router));
        }
        peers
    }

    fn find_router(&self, address: IpAddr, asn: u32) -> Option<RouterId> {
        self.by_address.get(&address).or(self.by_asn.get(&asn.into()))?.iter().copied().exactly_one().ok()
    }
}

#[derive(Default)]
struct Dump {
    announcements: Announcements,
    omissions: BTreeSet<(&'static str, String)>,
}

impl Dump {
    fn add_route(&mut self, DumpedRoute { prefix, peer, attributes }: DumpedRoute, peers: &Peers) {
        let Some((address, asn)) = peer else {
            self.omissions.insert(("the dump has no such peer", format!("route to {prefix}")));
            return;
        };
        let describe_peer = || format!("peer {address} in AS{asn}");
        let Some(neighbor) = peers.find_router(address, asn) else {
            self.omissions.insert(("no single router has its address or its AS", describe_peer()));
            return;
        };
        let path = find_path(&attributes).and_then(|path| path.to_u32_vec_opt(false));
        // The routes of an internal peer, whose paths start with other ASes, are no announcements.
        let Some(path) = path.filter(|path| path[0] == asn) else {
            let reason = "routes whose AS path has a set, or does not start with the AS of the peer";
            self.omissions.insert((reason, describe_peer()));
            return;
        };
        let communities = attributes.iter_communities().filter_map(format_community).join(" ");
        let med = attributes.multi_exit_discriminator().iter().join("");
        self.announcements.add_route((prefix, neighbor), [path.iter().join(" "), communities, med]);
    }
}

/// Returns `None` for an extended community.
pub(crate) fn format_community(community: MetaCommunity) -> Option<String> {
    Some(match community {
        MetaCommunity::Plain(Community::Custom(asn, value)) => format!("{}:{value}", asn.to_u32()),
        MetaCommunity::Plain(Community::NoExport) => "65535:65281".to_owned(),
        MetaCommunity::Plain(Community::NoAdvertise) => "65535:65282".to_owned(),
        MetaCommunity::Plain(Community::NoExportSubConfed) => "65535:65283".to_owned(),
        MetaCommunity::Large(large) => format!("{}:{}", large.global_admin, large.local_data.iter().format(":")),
        MetaCommunity::Extended(_) | MetaCommunity::Ipv6Extended(_) => return None,
    })
}

/// Returns the rows of the routers other than `neighbors`, and then `rows`.
fn format_destinations(
    network: &Network,
    neighbors: &BTreeSet<RouterId>,
    rows: &BTreeMap<(IpNet, RouterId), [String; 3]>,
) -> String {
    let columns =
        COLUMNS.into_iter().chain(network.list_origin_columns().iter().map(String::as_str)).unique().collect_vec();
    let mut writer = csv::Writer::from_writer(Vec::new());
    let mut write_row = |key: [&str; 2], cells: Vec<&str>| {
        writer
            .write_record(key.into_iter().chain(cells).pad_using(2 + columns.len(), |_| ""))
            .expect("writing to memory succeeds")
    };
    write_row(["prefix", "router"], columns.clone());
    for (destination, prefix) in (0..).map(DestinationId).zip(network.prefixes()) {
        for &origination in network.get_originations(destination).iter().filter(|row| !neighbors.contains(&row.router))
        {
            let cells =
                columns.iter().map(|column| network.get_origination_attribute(origination, column).unwrap_or_default());
            write_row([&prefix.to_string(), network.get_router_name(origination.router)], cells.collect());
        }
    }
    for (&(prefix, neighbor), cells) in rows {
        write_row([&prefix.to_string(), network.get_router_name(neighbor)], cells.iter().map(String::as_str).collect());
    }
    String::from_utf8(writer.into_inner().expect("writing to memory succeeds")).expect("the cells are UTF-8")
}
