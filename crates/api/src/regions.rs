//! The running network summarized by region, small enough to draw.

use crate::{ApiError, ApiResult, NodeStatus, Outage, Status};
use metaroute_network::Network;
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use utoipa::{IntoParams, ToSchema};

/// Regions and the links between them, sorted by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegionGraph {
    pub regions: Vec<Region>,
    pub links: Vec<RegionLink>,
}

/// The routers with one value of `region`. Those without a value are grouped by their worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Region {
    pub name: String,
    pub routers: Vec<String>,
    /// The routers that have not crashed and whose worker hosts routes.
    pub live_router_count: usize,
    /// The versions that the live routers forward by.
    pub versions: BTreeSet<u64>,
    #[schema(value_type = Vec<String>)]
    pub workers: BTreeSet<NodeId>,
}

/// The links between two regions, or within one if both names are equal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RegionLink {
    pub region: String,
    pub neighbor: String,
    pub link_count: usize,
    pub up_count: usize,
}

/// Selects a region.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct RegionQuery {
    pub(crate) name: String,
}

/// The routers of one region, and every link that ends at one of them.
#[derive(Serialize, ToSchema)]
pub(crate) struct RegionDetail {
    routers: Vec<RouterState>,
    links: Vec<RouterLink>,
}

#[derive(Serialize, ToSchema)]
struct RouterState {
    name: String,
    region: String,
    #[schema(value_type = Option<String>)]
    worker: Option<NodeId>,
    is_live: bool,
    /// The version that the router forwards by, if it is live.
    version: Option<u64>,
}

/// The parallel links between two routers.
#[derive(Serialize, ToSchema)]
struct RouterLink {
    router: String,
    neighbor: String,
    link_count: usize,
    up_count: usize,
}

impl RegionGraph {
    /// Combines the intended `network` with the state of the workers that host its routers.
    pub(crate) fn from_network(network: &Network, status: &Status) -> Self {
        let routers = list_routers(network, status);
        let mut regions = BTreeMap::<&str, Region>::new();
        for router in &routers {
            let region = regions.entry(&router.region).or_default();
            region.routers.push(router.name.clone());
            region.live_router_count += usize::from(router.is_live);
            region.versions.extend(router.version);
            region.workers.extend(router.worker);
        }
        let regions = regions.into_iter().map(|(name, region)| Region { name: name.to_owned(), ..region }).collect();
        let counts = count_links(network, &routers, &status.outage, |ends| Some(ends.map(|end| end.region.as_str())));
        let links = counts.map(|([region, neighbor], [link_count, up_count])| RegionLink {
            region,
            neighbor,
            link_count,
            up_count,
        });
        Self { regions, links: links.collect() }
    }
}

impl RegionDetail {
    /// Fails with `BadInput` if no router is in the region `name`.
    pub(crate) fn from_network(network: &Network, status: &Status, name: &str) -> ApiResult<Self> {
        let mut routers = list_routers(network, status);
        let links = count_links(network, &routers, &status.outage, |ends| {
            ends.iter().any(|end| end.region == name).then(|| ends.map(|end| end.name.as_str()))
        })
        .map(|([router, neighbor], [link_count, up_count])| RouterLink { router, neighbor, link_count, up_count })
        .collect();
        routers.retain(|router| router.region == name);
        if routers.is_empty() {
            return Err(ApiError::bad_input(format!("the network has no region `{name}`")));
        }
        Ok(Self { routers, links })
    }
}

/// Returns the state of each router, by router ID.
fn list_routers(network: &Network, Status { nodes, outage, .. }: &Status) -> Vec<RouterState> {
    let missing_routers: HashSet<_> = outage.routers.iter().map(String::as_str).collect();
    let hosts: HashMap<&str, &NodeStatus> =
        nodes.iter().flat_map(|node| node.routers.iter().map(move |name| (name.as_str(), node))).collect();
    let describe_router = |router| {
        let name = network.get_router_name(router);
        let host = hosts.get(name);
        let region = match network.get_router_attribute(router, "region").filter(|value| !value.is_empty()) {
            Some(value) => value.to_owned(),
            None => host.map(|host| host.id.to_string()).unwrap_or_default(),
        };
        let live_host = host.filter(|_| !missing_routers.contains(name) && network.is_router_live(router));
        let (worker, version) = (host.map(|host| host.id), live_host.and_then(|host| host.version));
        RouterState { name: name.to_owned(), region, worker, is_live: live_host.is_some(), version }
    };
    network.list_routers().map(describe_router).collect()
}

/// Counts the links, and those that are up, for each unordered pair of names that `get_names` returns for their ends.
fn count_links<'a>(
    network: &Network,
    routers: &'a [RouterState],
    outage: &Outage,
    get_names: impl Fn([&'a RouterState; 2]) -> Option<[&'a str; 2]>,
) -> impl Iterator<Item = ([String; 2], [usize; 2])> {
    let missing_links: HashSet<_> = outage.links.iter().map(|ends| ends.each_ref().map(String::as_str)).collect();
    let mut counts = BTreeMap::<_, [usize; 2]>::new();
    for arc in network.list_physical_links().map(|link| link.forward_arc()) {
        let ends = [network.get_receiver(arc), network.get_sender(arc)].map(|router| &routers[router.index()]);
        let Some(mut names) = get_names(ends) else { continue };
        names.sort_unstable();
        let [router, neighbor] = ends.map(|end| end.name.as_str());
        let is_missing = missing_links.contains(&[router, neighbor]) || missing_links.contains(&[neighbor, router]);
        let is_up = network.is_arc_up(arc) && !is_missing;
        let [link_count, up_count] = counts.entry(names).or_default();
        *link_count += 1;
        *up_count += usize::from(is_up && ends.iter().all(|end| end.is_live));
    }
    counts.into_iter().map(|(names, counts)| (names.map(str::to_owned), counts))
}
