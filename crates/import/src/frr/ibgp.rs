//! The iBGP sessions, and the arguments of `overlay` that describe them.

use super::Router;
use super::configuration::{Configuration, Neighbor};
use super::igp::{Interface, is_loopback, list_addresses};
use super::lists::Family;
use super::route_map::RouteMaps;
use super::statement::{Block, Statement, Status, UNSUPPORTED};
use foldhash::HashMap;
use itertools::Itertools;
use std::collections::BTreeMap;
use std::net::IpAddr;

/// One direction of a session.
struct Peering<'a> {
    /// The neighbor's first statement.
    statement: &'a Statement<'a>,
    families: Vec<Family>,
    /// The `route-reflector-client` statement.
    client: Option<&'a Statement<'a>>,
    sends_all_paths: bool,
    /// Whether it sends at least the best path of each neighboring AS.
    sends_path_per_as: bool,
    /// An inbound route map that only adds 1 to the MED, as `export frr` writes it for `fewest_reflections`.
    reflection_counter: Option<&'a Statement<'a>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MedComparison {
    Always,
    WithinAs,
    /// No safe overlay compares the MEDs as these routers do.
    Never,
}

pub(super) struct Overlay {
    /// The rows of `sessions.csv`, unless the routers form a full mesh.
    pub sessions: Option<Vec<([usize; 2], &'static str)>>,
    pub has_reflectors: bool,
    /// Whether there is no full mesh, and each session has all paths.
    pub has_add_path: bool,
    pub med_comparison: MedComparison,
    pub is_missing_med_worst: bool,
}

/// Collects the sessions of all routers.
pub(super) struct Peerings<'a> {
    /// By address: the index of its router, and whether a session to it is up whenever the IGP reaches that router.
    owners: HashMap<IpAddr, (usize, bool)>,
    /// By router and neighbor.
    peerings: BTreeMap<[usize; 2], Peering<'a>>,
}

impl<'a> Peerings<'a> {
    pub(super) fn new(routers: &[Router], interfaces: &[Interface]) -> Self {
        let mut owners = HashMap::default();
        for (index, Router { configuration, .. }) in routers.iter().enumerate() {
            // The kernel may have the loopback address, which is then missing from the file.
            let sources =
                configuration.list_statements(Block::Bgp(Family::Ipv4)).filter_map(|statement| {
                    match statement.words[..] {
                        ["neighbor", _, "update-source", address] => address.parse().ok(),
                        _ => None,
                    }
                });
            owners
                .extend(sources.chain(configuration.router_id.map(IpAddr::V4)).map(|address| (address, (index, true))));
            owners.extend(list_addresses(configuration).map(|own| (own.address, (index, false))));
        }
        for interface in interfaces.iter().filter(|interface| is_loopback(interface.name)) {
            owners.extend(interface.addresses.iter().map(|own| (own.address, (interface.router, true))));
        }
        Self { owners, peerings: BTreeMap::new() }
    }

    /// `router` is an index and its configuration. `has_external_sessions` is whether it has an eBGP neighbor.
    pub(super) fn add_neighbor(
        &mut self,
        (router, configuration): (usize, &Configuration),
        neighbor: &Neighbor<'a>,
        route_maps: &RouteMaps<'a>,
        has_external_sessions: bool,
    ) {
        let owner = neighbor.name.parse().ok().and_then(|address: IpAddr| self.owners.get(&address));
        let Some(&(other, is_loopback)) = owner.filter(|owner| owner.0 != router) else {
            return neighbor.mark(Status::Omitted("no other imported router has the address of this iBGP neighbor"));
        };
        let statement = neighbor.own_statements[0];
        if !is_loopback {
            statement.mark(Status::Approximated(
                "the session is up while the IGP connects its routers, though its address is no loopback in the IGP",
            ));
        }
        let peering = self.peerings.entry([router, other]).or_insert(Peering {
            statement,
            families: Vec::new(),
            client: None,
            sends_all_paths: true,
            sends_path_per_as: true,
            reflection_counter: None,
        });
        for family in configuration.list_families(neighbor) {
            let find_enabled = |keyword| neighbor.find_enabled(Some(family), keyword);
            let client = find_enabled("route-reflector-client").map(|setting| setting.statement);
            if !peering.families.is_empty() && client.is_some() != peering.client.is_some() {
                statement.mark(Status::Approximated("the neighbor is a client in both address families or in neither"));
            }
            peering.families.push(family);
            peering.client = peering.client.or(client);
            peering.sends_all_paths &= find_enabled("addpath-tx-all-paths").is_some();
            peering.sends_path_per_as &=
                find_enabled("addpath-tx-all-paths").or(find_enabled("addpath-tx-bestpath-per-AS")).is_some();
            match find_enabled("next-hop-self") {
                None if has_external_sessions => statement.mark(Status::Approximated(
                    "the next hop of each route is its exit router, as with `next-hop-self`",
                )),
                Some(setting) if !setting.arguments.is_empty() => {
                    setting.statement.mark(Status::Approximated("a reflected route keeps its next hop"))
                }
                _ => {}
            }
            if let Some(setting) =
                neighbor.find_matching_setting(Some(family), "route-map", |arguments| matches!(arguments, [_, "in"]))
            {
                match route_maps.has_only_statement(setting.arguments[0], &["set", "metric", "+1"]) {
                    true => peering.reflection_counter = Some(setting.statement),
                    false => setting.statement.mark(UNSUPPORTED),
                }
            }
        }
    }

    /// `used_families` are those of any eBGP session or own route.
    pub(super) fn build_overlay(mut self, routers: &[Router], used_families: &[Family]) -> Overlay {
        let list_shared_families = |&[router, other]: &[usize; 2], own: &Peering| {
            let reverse = self.peerings.get(&[other, router]);
            own.families
                .iter()
                .copied()
                .filter(|family| reverse.is_some_and(|reverse| reverse.families.contains(family)))
                .collect_vec()
        };
        let families =
            self.peerings.iter().map(|(key, own)| (*key, list_shared_families(key, own))).collect::<HashMap<_, _>>();
        self.peerings.retain(|key, own| {
            if families[key].is_empty() {
                own.statement.mark(Status::Omitted(
                    "the other router does not configure this session for the same address family",
                ));
            } else if used_families.iter().any(|family| !families[key].contains(family)) {
                own.statement.mark(Status::Approximated("the session carries both address families"));
            }
            !families[key].is_empty()
        });
        let rows = self.peerings.iter().filter(|([router, other], _)| router < other).map(|(&[router, other], own)| {
            match (own.client, self.peerings[&[other, router]].client) {
                (None, None) => ([router, other], "peer"),
                (None, Some(_)) => ([other, router], "client"),
                (Some(_), reverse) => {
                    reverse.iter().for_each(|statement| {
                        statement.mark(Status::Omitted("two routers cannot be clients of each other"))
                    });
                    ([router, other], "client")
                }
            }
        });
        let rows = rows.sorted().collect_vec();
        let has_reflectors = rows.iter().any(|(_, role)| *role == "client");
        let is_full_mesh = !has_reflectors && rows.len() == routers.len() * (routers.len() - 1) / 2;
        let has_add_path = !is_full_mesh && !rows.is_empty() && self.peerings.values().all(|own| own.sends_all_paths);

        let speakers = routers
            .iter()
            .filter_map(|router| Some((&router.configuration, router.configuration.bgp?.0)))
            .collect_vec();
        let read_common_flag = |command: &[&str]| {
            let values =
                speakers.iter().map(|(configuration, _)| configuration.find_flag(command) == Some(true)).collect_vec();
            let is_enabled = 2 * values.iter().filter(|&&value| value).count() > values.len();
            for ((_, statement), _) in speakers.iter().zip(values).filter(|&(_, value)| value != is_enabled) {
                statement.mark(Status::Approximated(
                    "the router compares MEDs as most routers do, and not by its own settings",
                ));
            }
            is_enabled
        };
        let med_comparison = match read_common_flag(&["bgp", "always-compare-med"]) {
            true => MedComparison::Always,
            false if is_full_mesh || has_add_path => MedComparison::WithinAs,
            false => MedComparison::Never,
        };
        let is_missing_med_worst = read_common_flag(&["bgp", "bestpath", "med", "missing-as-worst"]);
        let sends_path_per_as = self.peerings.values().all(|own| own.sends_path_per_as);
        let med_difference = match med_comparison {
            MedComparison::WithinAs if !sends_path_per_as => {
                Some("each router compares the MEDs of all exits, as with add-path; without it, MEDs can oscillate")
            }
            MedComparison::Never => Some(
                "received MEDs are not compared: without a full mesh, add-path or `bgp always-compare-med`, they can oscillate",
            ),
            _ => None,
        };
        speakers
            .iter()
            .cartesian_product(med_difference)
            .for_each(|((_, statement), reason)| statement.mark(Status::Approximated(reason)));

        let counts_reflections = has_reflectors
            && !has_add_path
            && med_comparison == MedComparison::Always
            && self.peerings.values().all(|own| own.reflection_counter.is_some());
        for own in self.peerings.values().filter(|_| !counts_reflections) {
            own.reflection_counter.iter().for_each(|statement| statement.mark(UNSUPPORTED));
            let reason =
                "fewer reflections rank before the IGP distance; in FRR they rank after it, which can oscillate";
            own.client
                .iter()
                .filter(|_| !has_add_path)
                .for_each(|statement| statement.mark(Status::Approximated(reason)));
        }
        for own in self.peerings.values().filter(|own| own.sends_path_per_as && !is_full_mesh && !has_add_path) {
            own.statement.mark(Status::Approximated("the router advertises only its best route, without add-path"));
        }
        mark_cluster_ids(routers);
        Overlay {
            sessions: (!is_full_mesh).then_some(rows),
            has_reflectors,
            has_add_path,
            med_comparison,
            is_missing_med_worst,
        }
    }
}

/// A cluster ID has an effect only if several reflectors have it.
fn mark_cluster_ids(routers: &[Router]) {
    let ids = routers.iter().filter_map(|router| {
        router
            .configuration
            .find_statement(Block::Bgp(Family::Ipv4), |words| words.strip_prefix(&["bgp", "cluster-id"]))
    });
    for statements in
        ids.map(|(statement, id)| (id, statement)).into_group_map().values().filter(|statements| statements.len() > 1)
    {
        statements.iter().for_each(|statement| {
            statement.mark(Status::Omitted("reflectors with one cluster ID accept each other's reflected routes"))
        });
    }
}
