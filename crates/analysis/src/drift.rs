//! Compares the BGP tables of real routers with the simulated ones.

use crate::error::{AnalysisError, Result};
use crate::path::Path;
use crate::replay::PathEvaluator;
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{ArcId, DestinationId, DumpedPath, Network, RouterId, TableDump};
use metaroute_policy::{ANNOUNCED, BgpAttribute, ComponentId, ComponentValue, STAGE, Weight};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

/// Limits the memory of the tables that exist at once.
const MAX_BATCH_PAIRS: usize = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DriftKind {
    /// Only the simulated router has a route.
    Missing,
    /// Only the real router has one.
    Extra,
    /// The routes enter the AS at different routers or from different neighbors.
    NextHop,
    /// They differ in the preference, the AS path or the communities.
    Attributes,
    /// The real router has another of the routes that only names rank. That is no drift.
    Tie,
}

#[derive(Debug, Serialize)]
pub struct DriftRow {
    pub prefix: IpNet,
    pub router: String,
    pub difference: DriftKind,
    /// Each is empty if there is no route.
    pub simulated: String,
    pub dumped: String,
}

/// The result for one router.
#[derive(Debug, Default, Serialize)]
pub struct RouterDrift {
    pub router: String,
    pub equal_count: u64,
    pub counts: BTreeMap<DriftKind, u64>,
}

/// A simulated route, as a dump would show it.
struct SimulatedRoute {
    /// The router at which it enters the AS, and the external router that sends it there.
    exit: RouterId,
    neighbor: Option<RouterId>,
    weight: Weight,
}

struct Comparer<'a> {
    network: &'a Network,
    evaluator: PathEvaluator,
    components: &'a BTreeMap<ComponentId, BgpAttribute>,
    owners: HashMap<IpAddr, Vec<RouterId>>,
    /// By router that originates a route.
    is_external: Vec<OnceLock<bool>>,
}

/// The dumps of one router.
struct RouterTable<'a> {
    router: RouterId,
    has_family: [bool; 2],
    /// Sorted. A prefix that is no destination has `None`.
    routes: Vec<(Option<DestinationId>, IpNet, &'a DumpedPath)>,
}

impl<'a> RouterTable<'a> {
    fn new(network: &Network, router: RouterId, dumps: Vec<&'a TableDump>) -> Self {
        let list_routes = |dump: &&'a TableDump| {
            let dump = *dump;
            dump.routes
                .par_iter()
                .map(move |&(prefix, index)| (network.find_destination(&prefix), prefix, &dump.paths[index as usize]))
        };
        let mut routes: Vec<_> = dumps.par_iter().flat_map(list_routes).collect();
        routes.par_sort_by_key(|&(destination, prefix, _)| (destination, prefix));
        Self { router, has_family: [0, 1].map(|family| dumps.iter().any(|dump| dump.has_family[family])), routes }
    }

    fn list_paths(&self, destination: Option<DestinationId>) -> impl Iterator<Item = (IpNet, &'a DumpedPath)> + Clone {
        let routes = self.routes[self.routes.partition_point(|route| route.0 < destination)..].iter();
        routes.take_while(move |route| route.0 == destination).map(|&(_, prefix, path)| (prefix, path))
    }
}

/// Compares each of `dumps` with the routes of its router in `model`, and passes the differences to `consume`, in batches.
pub fn find_drift<E: From<AnalysisError>>(
    model: &Arc<Model>,
    dumps: &[(RouterId, TableDump)],
    mut consume: impl FnMut(Vec<DriftRow>) -> Result<(), E>,
) -> Result<Vec<RouterDrift>, E> {
    let (network, boundary) = (model.network(), model.policy().algebra.find_boundary());
    let message = "`drift` needs a policy with `external`, which binds its components to BGP's attributes";
    let comparer = Comparer {
        network,
        evaluator: PathEvaluator::new(model),
        components: &boundary.ok_or_else(|| AnalysisError::Input(message.to_owned()))?.bgp_attributes,
        owners: network.list_addresses().unique().into_group_map().into_iter().collect(),
        is_external: vec![OnceLock::new(); network.router_count()],
    };
    let groups =
        dumps.iter().map(|(router, dump)| (*router, dump)).into_group_map().into_iter().sorted_by_key(|group| group.0);
    let tables = groups.map(|(router, dumps)| RouterTable::new(network, router, dumps)).collect_vec();
    let create_result = |table: &RouterTable| RouterDrift {
        router: network.get_router_name(table.router).to_owned(),
        ..Default::default()
    };
    let mut results = tables.iter().map(create_result).collect_vec();
    let mut record_rows = |result: &mut RouterDrift, rows: Vec<DriftRow>| {
        rows.iter().for_each(|row| *result.counts.entry(row.difference).or_default() += 1);
        consume(rows)
    };
    // Destinations with the same origins often share a table.
    let destinations =
        network.list_destinations().sorted_by_key(|&destination| network.get_origin_set(destination)).collect_vec();
    for batch in destinations.chunks(MAX_BATCH_PAIRS.div_ceil(network.router_count())) {
        let batch = batch.iter().copied().sorted().collect_vec();
        let simulation = Simulation::converge(model.clone(), &batch, &Progress::default());
        for (table, result) in tables.iter().zip(&mut results) {
            let compared =
                batch.par_iter().filter(|&&id| table.has_family[usize::from(network.get_prefix(id).addr().is_ipv6())]);
            let outcomes = compared.filter_map(|&destination| comparer.compare_routes(&simulation, table, destination));
            let (equal, rows): (Vec<()>, Vec<_>) =
                outcomes.partition_map(|outcome| itertools::Either::from(outcome).flip());
            result.equal_count += equal.len() as u64;
            record_rows(result, rows)?;
        }
    }
    for (table, result) in tables.iter().zip(&mut results) {
        let unknown = table.list_paths(None).dedup_by(|own, other| own.0 == other.0);
        record_rows(
            result,
            unknown
                .map(|(prefix, path)| comparer.create_row((prefix, table.router), DriftKind::Extra, None, Some(path)))
                .collect(),
        )?;
    }
    Ok(results)
}

impl Comparer<'_> {
    /// Returns `None` if neither side has a route.
    fn compare_routes(
        &self,
        simulation: &Simulation,
        table: &RouterTable,
        destination: DestinationId,
    ) -> Option<Result<(), DriftRow>> {
        let (router, routes) = (table.router, simulation.find_table(destination)?.routes());
        let trace_path = |router| Path::trace(self.network, router, |router| routes.get_selection(router));
        let simulated = trace_path(router).and_then(|path| self.evaluate_path(destination, &path));
        let dumped = table.list_paths(Some(destination)).map(|(_, path)| path);
        let is_dumped = |route: &SimulatedRoute| {
            dumped.clone().any(|path| self.has_source(router, route, path) && self.has_attributes(route, path))
        };
        let has_dumped_tie = |router| {
            let evaluate_offer = |&arc: &ArcId| {
                let arcs = [vec![arc], trace_path(self.network.get_sender(arc))?.arcs].concat();
                self.evaluate_path(destination, &Path { router, arcs }).filter(|_| self.network.is_arc_up(arc))
            };
            let mut offers = self.network.get_incoming_arcs(router).iter().filter_map(evaluate_offer);
            let selected = trace_path(router).and_then(|path| self.evaluate_path(destination, &path));
            selected.is_some_and(|selected| {
                offers.any(|offer| self.is_tie(&selected.weight, &offer.weight) && is_dumped(&offer))
            })
        };
        let kind = match (&simulated, dumped.clone().next()) {
            (None, None) => return None,
            (Some(route), _) if is_dumped(route) => return Some(Ok(())),
            (Some(_), None) => DriftKind::Missing,
            (None, Some(_)) => DriftKind::Extra,
            // The choice of the exit among its neighbors reaches all other routers.
            (Some(route), _) if [router, route.exit].into_iter().dedup().any(has_dumped_tie) => DriftKind::Tie,
            (Some(route), _) if dumped.clone().any(|path| self.has_source(router, route, path)) => {
                DriftKind::Attributes
            }
            _ => DriftKind::NextHop,
        };
        Some(Err(self.create_row(
            (self.network.get_prefix(destination), router),
            kind,
            simulated.as_ref(),
            dumped.clone().next(),
        )))
    }

    fn evaluate_path(&self, destination: DestinationId, path: &Path) -> Option<SimulatedRoute> {
        let (weight, mut routers) =
            (self.evaluator.evaluate_path(destination, path).ok()?, path.list_routers(self.network).rev());
        let origin = routers.next()?;
        let is_external = *self.is_external[origin.index()].get_or_init(|| {
            let own_weight = self.evaluator.evaluate_path(destination, &Path { router: origin, arcs: Vec::new() });
            own_weight.is_ok_and(|weight| weight.0[STAGE] == ComponentValue::Scalar(ANNOUNCED))
        });
        let exit = routers.next().filter(|_| is_external);
        if let Some(bound) = self.evaluator.bindings.find_add_path_overlay()
            && let ComponentValue::Scalar(index) = weight.0[bound.overlay.exit]
            && weight.0[bound.overlay.session_count()] != ComponentValue::Scalar(0)
        {
            // The path does not lead to the exit.
            return Some(SimulatedRoute { exit: RouterId(index as u32), neighbor: None, weight });
        }
        let (exit, neighbor) = (exit.unwrap_or(origin), exit.map(|_| origin));
        // With add-path, the path of a route need not lead to its exit.
        match self.evaluator.bindings.overlay().map(|bound| &weight.0[bound.overlay.exit]) {
            Some(&ComponentValue::Scalar(index)) if index != u64::from(exit.0) => {
                Some(SimulatedRoute { exit: RouterId(index as u32), neighbor: None, weight })
            }
            _ => Some(SimulatedRoute { exit, neighbor, weight }),
        }
    }

    fn is_tie(&self, selected: &Weight, offered: &Weight) -> bool {
        let mut offered = offered.clone();
        if let Some(exit) = self.evaluator.bindings.overlay().map(|bound| bound.overlay.exit) {
            offered.0[exit] = selected.0[exit].clone();
        }
        self.evaluator.policy.program.compare(selected, &offered).is_eq()
    }

    fn list_owners(&self, address: Option<IpAddr>) -> &[RouterId] {
        address.and_then(|address| self.owners.get(&address)).map_or(&[], Vec::as_slice)
    }

    /// Whether `path` of `router` comes from where `route` does. Without `next-hop-self`, its next hop is the external router.
    fn has_source(&self, router: RouterId, route: &SimulatedRoute, path: &DumpedPath) -> bool {
        match route.neighbor {
            None if route.exit == router => path.peer.is_none(),
            Some(neighbor) if route.exit == router => self.list_owners(path.peer).contains(&neighbor),
            _ => {
                path.peer.is_some()
                    && self
                        .list_owners(path.next_hop)
                        .iter()
                        .any(|&owner| owner == route.exit || Some(owner) == route.neighbor)
            }
        }
    }

    fn format_communities(&self, value: &ComponentValue) -> String {
        value.list_members().map(|symbol| &self.evaluator.bindings.symbols()[symbol as usize]).sorted().join(" ")
    }

    /// The MED is not compared, because `within` and `fewest_reflections` change it.
    fn has_attributes(&self, route: &SimulatedRoute, path: &DumpedPath) -> bool {
        self.components.iter().all(|(&id, attribute)| {
            let value = &route.weight.0[id];
            match attribute {
                BgpAttribute::LocalPreference => *value == ComponentValue::Scalar(path.preference),
                BgpAttribute::Path => {
                    value.list_members().map(Some).eq(path.as_path.split_whitespace().map(|asn| asn.parse().ok()))
                }
                BgpAttribute::Communities => {
                    path.communities.as_ref().is_none_or(|text| *text == self.format_communities(value))
                }
                BgpAttribute::Med => true,
            }
        })
    }

    fn create_row(
        &self,
        (prefix, router): (IpNet, RouterId),
        difference: DriftKind,
        route: Option<&SimulatedRoute>,
        path: Option<&DumpedPath>,
    ) -> DriftRow {
        let get_name = |router| self.network.get_router_name(router).to_owned();
        let shows_communities = path.is_none_or(|path| path.communities.is_some());
        let describe = |source: Option<String>, format_value: &dyn Fn(ComponentId, BgpAttribute) -> String| {
            let fields = self.components.iter().filter_map(|(&id, &attribute)| match attribute {
                BgpAttribute::LocalPreference => Some(format!(" preference={}", format_value(id, attribute))),
                BgpAttribute::Path => Some(format!(" path=[{}]", format_value(id, attribute))),
                BgpAttribute::Communities if shows_communities => {
                    Some(format!(" communities={{{}}}", format_value(id, attribute)))
                }
                _ => None,
            });
            source.map_or("own".to_owned(), |name| format!("via {name}")) + &fields.collect::<String>()
        };
        let simulated = route.map(|route| {
            let source = if route.exit == router { route.neighbor } else { Some(route.exit) };
            describe(source.map(get_name), &|id, attribute| match (&route.weight.0[id], attribute) {
                (ComponentValue::Scalar(value), _) => value.to_string(),
                (value, BgpAttribute::Communities) => self.format_communities(value),
                (value, _) => value.list_members().join(" "),
            })
        });
        let dumped = path.map(|path| {
            let address = path.peer.and(path.next_hop.or(path.peer));
            let source =
                self.list_owners(address).first().copied().map(get_name).or(address.map(|address| address.to_string()));
            describe(source, &|_, attribute| match attribute {
                BgpAttribute::LocalPreference => path.preference.to_string(),
                BgpAttribute::Path => path.as_path.clone(),
                _ => path.communities.clone().unwrap_or_default(),
            })
        });
        DriftRow {
            prefix,
            router: get_name(router),
            difference,
            simulated: simulated.unwrap_or_default(),
            dumped: dumped.unwrap_or_default(),
        }
    }
}
