//! The own routes of a router: `network`, `aggregate-address` and `redistribute`.

use super::communities::{Pattern, subtract_patterns};
use super::condition::Condition;
use super::configuration::Configuration;
use super::igp::list_addresses;
use super::lists::Family;
use super::route_map::{Change, Match, RouteMap, RouteMaps, find_med, find_preference, test_communities};
use super::statement::{Block, Statement, Status, UNSUPPORTED};
use ipnet::IpNet;
use itertools::Itertools;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;

pub(super) struct OwnRoute {
    pub preference: u32,
    pub communities: Vec<Pattern>,
    pub is_aggregate: bool,
}

/// A static or connected route.
struct LocalRoute<'a> {
    prefix: IpNet,
    protocol: &'static str,
    tag: u32,
    statement: &'a Statement<'a>,
    is_discard: bool,
}

fn list_local_routes<'a>(configuration: &Configuration<'a>) -> Vec<LocalRoute<'a>> {
    let static_routes = configuration.list_statements(Block::Top).filter_map(|statement| {
        let ["ip" | "ipv6", "route", ref words @ ..] = statement.words[..] else { return None };
        let (prefix, options) = parse_prefix(words)
            .filter(|(_, options)| !options.iter().any(|word| ["vrf", "table", "from"].contains(word)))?;
        let tag =
            options.iter().skip_while(|&&word| word != "tag").nth(1).and_then(|text| text.parse().ok()).unwrap_or(0);
        let is_discard =
            options.first().is_some_and(|word| ["blackhole", "reject", "null0"].contains(&&*word.to_lowercase()));
        Some(LocalRoute { prefix, protocol: "static", tag, statement, is_discard })
    });
    let connected_routes = list_addresses(configuration).map(|address| LocalRoute {
        prefix: address.subnet,
        protocol: "connected",
        tag: 0,
        statement: address.statement,
        is_discard: false,
    });
    connected_routes.chain(static_routes).collect()
}

/// Parses `PREFIX`, `ADDRESS MASK` or `ADDRESS mask MASK`, and also returns the remaining words.
pub(super) fn parse_prefix<'a>(words: &'a [&'a str]) -> Option<(IpNet, &'a [&'a str])> {
    match words {
        [prefix, rest @ ..] if prefix.contains('/') => Some((prefix.parse::<IpNet>().ok()?.trunc(), rest)),
        [address, "mask", mask, rest @ ..] | [address, mask, rest @ ..] => Some((
            IpNet::with_netmask(address.parse().ok()?, mask.parse::<Ipv4Addr>().ok()?.into()).ok()?.trunc(),
            rest,
        )),
        _ => None,
    }
}

pub(super) fn list_own_routes<'a>(
    configuration: &Configuration<'a>,
    route_maps: &RouteMaps<'a>,
) -> BTreeMap<IpNet, OwnRoute> {
    let local_routes = list_local_routes(configuration);
    let by_prefix = local_routes.iter().into_group_map_by(|route| route.prefix);
    let mut routes = BTreeMap::new();
    let statements = Family::ALL.into_iter().flat_map(|family| configuration.list_statements(Block::Bgp(family)));
    // FRR prefers the route of a `network`, and either unconditional route makes an aggregate irrelevant.
    for statement in
        statements.sorted_by_key(|statement| (statement.words[0] != "network", statement.words[0] != "redistribute"))
    {
        let (candidates, options) = match statement.words[..] {
            ["network", ref words @ ..] if let Some((prefix, options)) = parse_prefix(words) => {
                if configuration.checks_networks && !by_prefix.contains_key(&prefix) {
                    statement.mark(Status::Omitted(
                        "`bgp network import-check` needs a route to the prefix, and the file has none",
                    ));
                    continue;
                }
                (vec![(prefix, 0)], options)
            }
            ["aggregate-address", ref words @ ..] if let Some((prefix, options)) = parse_prefix(words) => {
                (vec![(prefix, 0)], options)
            }
            ["redistribute", protocol @ ("static" | "connected"), ref options @ ..] => {
                let is_selected = |route: &&LocalRoute| {
                    route.protocol == protocol && Block::Bgp(Family::from_prefix(route.prefix)) == statement.block
                };
                statement.mark(Status::Approximated(
                    "only the routes in the file are redistributed, and their origin code is not compared",
                ));
                (local_routes.iter().filter(is_selected).map(|route| (route.prefix, route.tag)).collect(), options)
            }
            _ => continue,
        };
        let route_map = match *options {
            [] => None,
            // The model compares no origin code.
            ["route-map", name] | ["route-map", name, "origin", _] => Some(route_maps.read_route_map(name, statement)),
            _ => {
                statement.mark(UNSUPPORTED);
                continue;
            }
        };
        statement.mark(Status::Imported);
        for (prefix, tag) in candidates {
            let mut changes = vec![
                Change::remove_all(2),
                Change::remove_all(3),
                Change::SetPreference(configuration.default_preference),
            ];
            if route_map.as_ref().is_none_or(|route_map| run_route_map(route_map, (prefix, tag), &mut changes)) {
                routes.entry(prefix).or_insert_with(|| create_route(&changes, statement));
                for route in by_prefix.get(&prefix).into_iter().flatten().filter(|route| route.protocol == "static") {
                    route.statement.mark(match route.is_discard {
                        true => Status::Imported,
                        false => Status::Approximated("the router originates the prefix even while the next hop is down, and its packets end there"),
                    });
                }
            }
        }
    }
    routes
}

fn create_route(changes: &[Change], statement: &Statement) -> OwnRoute {
    let (med, added_med) = find_med(changes);
    if med.unwrap_or(0) > 0 || added_med > 0 || changes.iter().any(|change| matches!(change, Change::Prepend(..))) {
        statement
            .mark(Status::Approximated("the own route has an empty path and the MED 0, whatever its route map sets"));
    } else if !changes.contains(&Change::ClearWeight) {
        statement.mark(Status::Approximated(
            "a received route to the prefix with a higher preference wins, but FRR keeps its own for its weight",
        ));
    }
    let communities = changes.iter().fold(Vec::new(), |communities, change| match change {
        Change::Insert(inserted) => [&communities[..], inserted].concat(),
        Change::Remove(removed, _) => subtract_patterns(communities, removed),
        _ => communities,
    });
    let preference = find_preference(changes).expect("the first changes set the preference");
    OwnRoute {
        is_aggregate: statement.words[0] == "aggregate-address",
        preference,
        communities: communities.into_iter().sorted().dedup().collect(),
    }
}

/// Returns whether `route_map` permits the own route with a prefix and a tag, and appends what it sets to `changes`.
fn run_route_map(route_map: &RouteMap, route @ (prefix, tag): (IpNet, u32), changes: &mut Vec<Change>) -> bool {
    let mut index = 0;
    while let Some(entry) = route_map.entries.get(index) {
        let result = entry.test_matches(|own| {
            Some(Condition::Constant(match *own {
                Match::Prefix(ref list) => list.permits(prefix),
                Match::Path(_, matches_empty) => matches_empty,
                Match::Communities(ref list, _) => return Some(test_communities(list, changes)),
                Match::Tag(value) => value == tag,
                Match::Preference(_) | Match::Med(..) | Match::Unsupported => return None,
            }))
        });
        index += 1;
        if result == Condition::Constant(true) {
            changes.extend_from_slice(&entry.changes);
            let is_permitted =
                entry.is_permit && entry.call.as_ref().is_none_or(|called| run_route_map(called, route, changes));
            let Some(next_index) = entry.next_index.filter(|_| is_permitted) else { return is_permitted };
            index = next_index;
        }
    }
    false
}
