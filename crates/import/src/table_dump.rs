//! Reads the selected routes of a router from FRR's JSON or from an MRT table dump.

use crate::announcements::format_community;
use crate::error::ParseError;
use crate::frr::Pattern;
use crate::input::Input;
use crate::prefix_table::{DumpedRoute, find_path, visit_dumped_routes};
use crate::{Assumptions, ImportError};
use indexmap::IndexSet;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DumpedPath, TableDump};
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use std::{borrow::Cow, cmp::Reverse, fmt, io::Read, net::IpAddr, path::Path};

const DEFAULT_PREFERENCE: u64 = 100;

/// Collects the routes of a dump, and stores equal paths once.
#[derive(Default)]
struct Routes {
    paths: IndexSet<DumpedPath, foldhash::fast::RandomState>,
    routes: Vec<(IpNet, u32)>,
}

impl Routes {
    fn add_route(&mut self, prefix: IpNet, path: DumpedPath) {
        self.routes.push((prefix, self.paths.insert_full(path).0 as u32));
    }

    /// Appends them to `dump`. A path with the preference [`u64::MAX`] gets `default_preference`.
    fn move_to(self, dump: &mut TableDump, default_preference: u64) {
        let first_index = dump.paths.len() as u32;
        dump.routes.extend(self.routes.into_iter().map(|(prefix, index)| (prefix, first_index + index)));
        dump.paths.extend(self.paths.into_iter().update(|path| {
            path.preference = if path.preference == u64::MAX { default_preference } else { path.preference }
        }));
    }
}

/// The output of `show bgp ipv4 unicast json`, or with the last two fields that of `show bgp all json`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JsonTable {
    router_id: Option<String>,
    default_loc_prf: Option<u64>,
    routes: Option<Routes>,
    ipv4_unicast: Option<Box<JsonTable>>,
    ipv6_unicast: Option<Box<JsonTable>>,
}

/// One path, in the brief form or in that of `detail`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JsonPath<'a> {
    bestpath: Option<JsonBest>,
    #[serde(default)]
    multipath: bool,
    loc_prf: Option<u64>,
    #[serde(borrow, default)]
    nexthops: Vec<JsonAddress<'a>>,
    path: Option<&'a str>,
    peer_id: Option<&'a str>,
    aspath: Option<JsonText<'a>>,
    community: Option<JsonText<'a>>,
    large_community: Option<JsonText<'a>>,
    peer: Option<JsonAddress<'a>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum JsonBest {
    Brief(bool),
    Detailed {
        #[serde(default)]
        overall: bool,
    },
}

#[derive(Deserialize)]
struct JsonAddress<'a> {
    #[serde(alias = "peerId")]
    ip: Option<&'a str>,
}

#[derive(Deserialize)]
struct JsonText<'a> {
    #[serde(borrow)]
    string: Cow<'a, str>,
}

/// Returns `None` for the placeholders that an own route has.
fn parse_address(text: &str) -> Option<IpAddr> {
    text.parse::<IpAddr>().ok().filter(|address| !address.is_unspecified()).map(|address| address.to_canonical())
}

/// Leaves out the community that `export frr` adds for its own use.
fn join_communities(communities: impl Iterator<Item = String>) -> String {
    communities.filter(|text| text != metaroute_frr::UPSTREAM_COMMUNITY).sorted().join(" ")
}

impl JsonPath<'_> {
    fn is_best(&self) -> bool {
        matches!(self.bestpath, Some(JsonBest::Brief(true) | JsonBest::Detailed { overall: true }))
    }

    fn to_path(&self) -> DumpedPath {
        let names = [&self.community, &self.large_community]
            .into_iter()
            .flatten()
            .flat_map(|own| own.string.split_whitespace());
        let communities =
            names.map(|name| Pattern::parse(name).map_or(name.to_owned(), |community| community.to_string()));
        let detailed_path = self.aspath.as_ref().map(|own| &*own.string);
        let (peer, next_hop) = (
            self.peer_id.or(self.peer.as_ref().and_then(|peer| peer.ip)),
            self.nexthops.first().and_then(|hop| hop.ip),
        );
        DumpedPath {
            peer: peer.and_then(parse_address),
            next_hop: next_hop.and_then(parse_address),
            preference: self.loc_prf.unwrap_or(u64::MAX),
            as_path: self.path.or(detailed_path.filter(|&text| text != "Local")).unwrap_or_default().to_owned(),
            communities: detailed_path.map(|_| join_communities(communities)),
        }
    }
}

/// Keeps only the selected paths, because a full table has a gigabyte of text.
impl<'de> Deserialize<'de> for Routes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Routes {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object with the paths of each prefix")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((prefix, paths)) = map.next_entry::<IpNet, Vec<JsonPath>>()? {
            let others = paths.iter().filter(|path| path.multipath && !path.is_best());
            paths
                .iter()
                .filter(|path| path.is_best())
                .chain(others)
                .for_each(|path| self.add_route(prefix, path.to_path()));
        }
        Ok(self)
    }
}

impl JsonTable {
    /// Returns whether it has a table.
    fn move_to(self, dump: &mut TableDump) -> bool {
        let mut has_table = false;
        for table in [self.ipv4_unicast, self.ipv6_unicast].into_iter().flatten() {
            (has_table, dump.has_family) = (table.move_to(dump) || has_table, [true; 2]);
        }
        let Some(routes) = self.routes else { return has_table };
        // An empty table does not show its family.
        let is_ipv6 = routes.routes.first().map(|(prefix, _)| prefix.addr().is_ipv6());
        dump.has_family =
            [0, 1].map(|index| dump.has_family[index] || is_ipv6.is_none_or(|is_ipv6| usize::from(is_ipv6) == index));
        dump.router_id = self.router_id;
        routes.move_to(dump, self.default_loc_prf.unwrap_or(DEFAULT_PREFERENCE));
        true
    }
}

/// Reads the file at `path`, which may be compressed. MRT does not mark the best route, so all count as selected that have the
/// highest preference and then the shortest AS path.
pub fn read_table_dump(path: &Path) -> Result<TableDump, ImportError> {
    let (input, mut dump) = (Input { path, allow_truncated: false }, TableDump::default());
    let (mut reader, mrt_type) = input.open()?;
    if let Some(mrt_type) = mrt_type {
        let (mut routes, mut candidates) = (Routes::default(), Vec::<(IpNet, DumpedPath)>::new());
        let mut add_best_routes = |candidates: &mut Vec<(IpNet, DumpedPath)>| {
            let best = candidates
                .drain(..)
                .max_set_by_key(|(_, path)| (path.preference, Reverse(path.as_path.split_whitespace().count())));
            best.into_iter().for_each(|(prefix, path)| routes.add_route(prefix, path));
        };
        visit_dumped_routes(input, (reader, mrt_type), &mut Assumptions::default(), |route| {
            if candidates.last().is_some_and(|(prefix, _)| *prefix != route.prefix) {
                add_best_routes(&mut candidates);
            }
            candidates.push((route.prefix, convert_mrt_route(route)));
        })?;
        add_best_routes(&mut candidates);
        routes.move_to(&mut dump, DEFAULT_PREFERENCE);
        return Ok(TableDump { has_family: [true; 2], ..dump });
    }
    let mut bytes = Vec::with_capacity(path.metadata().map_or(0, |metadata| metadata.len() as usize));
    reader
        .read_to_end(&mut bytes)
        .map(drop)
        .or_else(|error| input.accept_truncation(error, &mut Assumptions::default()))?;
    let refuse = |cause: &dyn fmt::Display| {
        ParseError::new(None, format!("expected the output of `show bgp all json` or an MRT table dump: {cause}"))
            .locate(path)
    };
    let mut has_table = false;
    for table in serde_json::Deserializer::from_slice(&bytes).into_iter::<JsonTable>() {
        has_table |= table.map_err(|error| refuse(&error))?.move_to(&mut dump);
    }
    if has_table { Ok(dump) } else { Err(refuse(&"the file has no `routes`")) }
}

fn convert_mrt_route(DumpedRoute { peer, attributes, .. }: DumpedRoute) -> DumpedPath {
    let next_hop =
        attributes.get_reachable_nlri().and_then(|nlri| nlri.next_hop).map(|hop| hop.addr()).or(attributes.next_hop());
    DumpedPath {
        peer: peer.map(|(address, _)| address).filter(|address| !address.is_unspecified()),
        next_hop: next_hop.map(|address| address.to_canonical()),
        preference: attributes.local_preference().map_or(DEFAULT_PREFERENCE, u64::from),
        as_path: find_path(&attributes).iter().join(""),
        communities: Some(join_communities(attributes.iter_communities().filter_map(format_community))),
    }
}
