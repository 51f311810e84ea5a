//! Lookups by prefix or address, and the routes CSV.

use crate::error::{AnalysisError, Result};
use crate::path::{Path, list_names};
use crate::{RouteRow, RouteStatus};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{FibEntry, Selection};
use metaroute_network::{DestinationId, Network, RouterId, list_content_lines, parse_prefix};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, fmt, io, net::IpAddr, str::FromStr};

/// The destination of a route query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lookup {
    /// Exactly this prefix.
    Prefix(IpNet),
    /// The longest routed match.
    Address(IpAddr),
}

impl FromStr for Lookup {
    type Err = AnalysisError;

    fn from_str(text: &str) -> Result<Self> {
        match text.parse() {
            Ok(address) => Ok(Self::Address(address)),
            Err(_) if text.contains('/') => parse_prefix(text).map(Self::Prefix).map_err(AnalysisError::from_input),
            Err(_) => Err(AnalysisError::Input(format!("`{text}` is neither a prefix nor an address"))),
        }
    }
}

impl fmt::Display for Lookup {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Prefix(prefix) => prefix.fmt(formatter),
            Self::Address(address) => address.fmt(formatter),
        }
    }
}

/// The result of a lookup at one router.
pub(crate) struct Match {
    /// The longest routed match, or else the longest match.
    pub(crate) destination: Option<DestinationId>,
    pub(crate) prefix: IpNet,
    pub(crate) prohibited_longer_matches: Vec<IpNet>,
}

impl Lookup {
    /// Returns the destinations that match, longest first.
    pub fn find_destinations(&self, network: &Network) -> Vec<DestinationId> {
        match self {
            Self::Prefix(prefix) => network.find_destination(prefix).into_iter().collect(),
            Self::Address(address) => network.find_matching_destinations(*address).collect(),
        }
    }

    /// Chooses among `destinations`, which match, longest first.
    pub(crate) fn select_match(
        self,
        network: &Network,
        destinations: &[DestinationId],
        is_routed: impl Fn(DestinationId) -> bool,
    ) -> Match {
        let index = destinations.iter().position(|&destination| is_routed(destination)).unwrap_or(0);
        let destination = destinations.get(index).copied();
        let prefix = match (destination, self) {
            (Some(destination), _) => network.get_prefix(destination),
            (None, Self::Prefix(prefix)) => prefix,
            (None, Self::Address(address)) => address.into(),
        };
        let longer_matches = destinations[..index].iter().map(|&destination| network.get_prefix(destination));
        Match { destination, prefix, prohibited_longer_matches: longer_matches.collect() }
    }
}

/// Returns the routers that a packet visits from `router`, each with its match. `destinations` are those that contain
/// the packet's address, longest first.
pub(crate) fn trace_packet(
    network: &Network,
    router: RouterId,
    destinations: &[DestinationId],
    get_fib_entry: impl Fn(RouterId, DestinationId) -> FibEntry,
) -> Vec<(RouterId, Option<DestinationId>)> {
    let get_selection = |router, destination| match get_fib_entry(router, destination) {
        FibEntry { is_discard: true, .. } => Selection::Originated,
        entry => entry.igp_arc.map_or(entry.selection, Selection::Learned),
    };
    let find_match = |router| {
        destinations.iter().copied().find(|&destination| get_selection(router, destination) != Selection::Prohibited)
    };
    let path = Path::trace(network, router, |router| {
        find_match(router).map_or(Selection::Prohibited, |destination| get_selection(router, destination))
    });
    let path = path.unwrap_or(Path { router, arcs: Vec::new() });
    path.list_routers(network).map(|router| (router, find_match(router))).collect()
}

/// Parses a prefixes file, which has one prefix or address on each line. Returns the distinct lookups in file order.
pub fn parse_lookups(file_name: &str, text: &str) -> Result<Vec<Lookup>> {
    let lookups = list_content_lines(text)
        .into_iter()
        .map(|(line, content)| content.parse().map_err(|error| AnalysisError::from_line(file_name, line, error)));
    lookups.process_results(|lookups| lookups.unique().collect())
}

/// Returns one row for each lookup and live router. `get_version` takes a router and the destinations of a lookup, and
/// returns `None` if the router is not live for those.
pub fn list_routes<'a>(
    network: &'a Network,
    lookups: &'a [Lookup],
    get_version: impl Fn(RouterId, &[DestinationId]) -> Option<u64> + 'a,
    get_fib_entry: impl Fn(RouterId, DestinationId) -> FibEntry + 'a,
) -> impl Iterator<Item = RouteRow> + 'a {
    let destinations = lookups.iter().map(|lookup| lookup.find_destinations(network)).collect_vec();
    let pairs = lookups.iter().enumerate().cartesian_product(network.list_routers());
    pairs.filter_map(move |((index, lookup), router)| {
        let version = get_version(router, &destinations[index])?;
        let get_selection = |router, destination| get_fib_entry(router, destination).selection;
        let is_routed = |destination| get_selection(router, destination) != Selection::Prohibited;
        let found = lookup.select_match(network, &destinations[index], is_routed);
        let path = (found.destination)
            .and_then(|destination| Path::trace(network, router, |router| get_selection(router, destination)));
        let names = list_names(path.as_ref(), network);
        let hops = match lookup {
            Lookup::Address(_) => trace_packet(network, router, &destinations[index], &get_fib_entry),
            Lookup::Prefix(_) => Vec::new(),
        };
        let entry = found.destination.map(|destination| get_fib_entry(router, destination));
        let next_hops = entry.iter().flat_map(FibEntry::list_arcs).map(|arc| network.get_sender(arc));
        Some(RouteRow {
            other_next_hops: next_hops.unique().skip(1).map(|router| network.get_router_name(router)).join(" "),
            discards: entry.as_ref().is_some_and(|entry| entry.is_discard),
            prefix: found.prefix,
            router: network.get_router_name(router).to_owned(),
            status: if path.is_some() { RouteStatus::Routed } else { RouteStatus::Prohibited },
            next_hop: names.get(1).or(names.first()).cloned().unwrap_or_default(),
            path: names.join(" "),
            version,
            address: if let Lookup::Address(address) = lookup { address.to_string() } else { String::new() },
            prohibited_longer_matches: found.prohibited_longer_matches.iter().join(" "),
            forwarding_path: hops.into_iter().map(|(router, _)| network.get_router_name(router)).join(" "),
        })
    })
}

/// Writes the header and `rows`.
pub fn write_routes_csv(rows: impl IntoIterator<Item = RouteRow>, writer: impl io::Write) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(writer);
    let header = [
        "prefix",
        "router",
        "status",
        "next_hop",
        "path",
        "version",
        "address",
        "prohibited_longer_matches",
        "forwarding_path",
        "other_next_hops",
        "discards",
    ];
    writer.write_record(header)?;
    for mut row in rows {
        for cell in list_name_cells(&mut row) {
            if let Cow::Owned(escaped) = escape_formula(cell) {
                *cell = escaped;
            }
        }
        writer.serialize(row)?;
    }
    writer.flush()
}

/// Parses the output of [`write_routes_csv`].
pub fn parse_routes_csv(csv: &[u8]) -> csv::Result<Vec<RouteRow>> {
    let mut rows: Vec<RouteRow> = csv::Reader::from_reader(csv).deserialize().try_collect()?;
    for cell in rows.iter_mut().flat_map(list_name_cells).filter(|cell| needs_apostrophe(cell)) {
        cell.remove(0);
    }
    Ok(rows)
}

fn list_name_cells(row: &mut RouteRow) -> [&mut String; 5] {
    [&mut row.router, &mut row.next_hop, &mut row.path, &mut row.forwarding_path, &mut row.other_next_hops]
}

/// Puts an apostrophe before a cell that a spreadsheet would evaluate as a formula.
pub(crate) fn escape_formula(cell: &str) -> Cow<'_, str> {
    if needs_apostrophe(cell) { format!("'{cell}").into() } else { cell.into() }
}

/// Leading apostrophes are skipped, so that the escaping can be reversed.
fn needs_apostrophe(cell: &str) -> bool {
    cell.trim_start_matches('\'').starts_with(['=', '+', '-', '@'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn csv_escapes_formulas_and_parsing_restores_the_names() {
        let network = Network::from_csv("name\n'-a\n'b\n-a", "router,neighbor", "prefix,router\n::/0,-a").unwrap();
        let lookups = parse_lookups("prefixes.txt", "::/0").unwrap();
        let rows = list_routes(&network, &lookups, |_, _| Some(1), |_, _| Selection::Originated.into()).collect_vec();
        let mut csv = Vec::new();
        write_routes_csv(rows.clone(), &mut csv).unwrap();
        assert!(csv.ends_with(b"::/0,'-a,routed,'-a,'-a,1,,,,,false\n"));
        assert_eq!(parse_routes_csv(&csv).unwrap(), rows);
    }
}
