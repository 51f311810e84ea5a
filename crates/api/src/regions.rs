//! The running network summarized by region, small enough to draw.

use crate::{NodeStatus, Outage, Status};
use metaroute_network::Network;
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use utoipa::ToSchema;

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

impl RegionGraph {
    /// Combines the intended `network` with the state of the workers that host its routers.
    pub(crate) fn from_network(network: &Network, Status { nodes, outage, .. }: &Status) -> Self {
        let missing_routers: HashSet<_> = outage.routers.iter().map(String::as_str).collect();
        let hosts: HashMap<&str, &NodeStatus> =
            nodes.iter().flat_map(|node| node.routers.iter().map(move |name| (name.as_str(), node))).collect();
        let mut regions = BTreeMap::<String, Region>::new();
        let mut routers = Vec::new();
        for router in 0..network.router_count() as u32 {
            let name = network.get_router_name(router);
            let host = hosts.get(name);
            let region_name = match network.get_router_attribute(router, "region").filter(|value| !value.is_empty()) {
                Some(value) => value.to_owned(),
                None => host.map(|host| host.id.to_string()).unwrap_or_default(),
            };
            let live_host = host.filter(|_| !missing_routers.contains(name) && network.is_router_live(router));
            let region = regions.entry(region_name.clone()).or_default();
            region.routers.push(name.to_owned());
            region.live_router_count += usize::from(live_host.is_some());
            region.versions.extend(live_host.and_then(|host| host.version));
            region.workers.extend(host.map(|host| host.id));
            routers.push((region_name, live_host.is_some()));
        }
        let regions = regions.into_iter().map(|(name, region)| Region { name, ..region }).collect();
        Self { regions, links: count_links(network, &routers, outage) }
    }
}

/// `routers` holds each router's region and whether it is live.
fn count_links(network: &Network, routers: &[(String, bool)], outage: &Outage) -> Vec<RegionLink> {
    let missing_links: HashSet<_> = outage.links.iter().map(|ends| ends.each_ref().map(String::as_str)).collect();
    let mut links = BTreeMap::new();
    for arc in (0..network.arc_count() as u32).step_by(2) {
        let ends = [network.get_receiver(arc), network.get_sender(arc)];
        let [first, second] = ends.map(|end| network.get_router_name(end));
        let is_up = network.is_arc_up(arc)
            && ![[first, second], [second, first]].iter().any(|ends| missing_links.contains(ends));
        let mut ends = ends.map(|router| &routers[router as usize]);
        ends.sort();
        let [(region, is_router_live), (neighbor, is_neighbor_live)] = ends;
        let link = links.entry((region, neighbor)).or_insert_with(|| RegionLink {
            region: region.clone(),
            neighbor: neighbor.clone(),
            link_count: 0,
            up_count: 0,
        });
        link.link_count += 1;
        link.up_count += usize::from(is_up && *is_router_live && *is_neighbor_live);
    }
    links.into_values().collect()
}
