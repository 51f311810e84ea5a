//! The first assignment of routers to workers, by METIS. It minimizes an estimate of the advertisements between workers.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use crate::Topology;

/// METIS may leave parts empty if they are smaller.
const MIN_PART_SIZE: usize = 16;
/// A part may exceed the mean by this many thousandths.
const TOLERANCE: i32 = 150;
const ATTEMPT_COUNT: i32 = 4;

/// METIS has one global random number generator, so concurrent calls would not be deterministic.
static METIS_LOCK: Mutex<()> = Mutex::new(());

/// Returns the part of each router, or `None` if the network is too small to need a partitioner.
pub(crate) fn partition_graph(topology: &Topology, part_count: usize) -> Option<Vec<i32>> {
    let router_count = topology.regions.len();
    if part_count == 1 || router_count < part_count * MIN_PART_SIZE || topology.links.is_empty() {
        return None;
    }
    let mut degrees = vec![0; router_count];
    topology.links.iter().flat_map(|link| link.routers).for_each(|router| degrees[router as usize] += 1);
    let mut edges = vec![BTreeMap::<i32, i32>::new(); router_count];
    for link in &topology.links {
        // A router advertises once to each worker, however many of its neighbors are there.
        let estimate_cost =
            |end: usize| link.offered_percents[end] * part_count / (part_count + degrees[link.routers[end] as usize]);
        for end in 0..2 {
            edges[link.routers[end] as usize]
                .insert(link.routers[1 - end] as i32, 1 + (estimate_cost(0) + estimate_cost(1)) as i32);
        }
    }
    let (mut starts, mut neighbors, mut weights) = (vec![0], Vec::new(), Vec::new());
    for edges in edges {
        neighbors.extend(edges.keys());
        weights.extend(edges.values());
        starts.push(neighbors.len() as i32);
    }
    let (mut parts, _lock) = (vec![0; router_count], METIS_LOCK.lock().unwrap_or_else(PoisonError::into_inner));
    metis::Graph::new(1, part_count as i32, &starts, &neighbors)
        .expect("the adjacency lists are well formed")
        .set_adjwgt(&weights)
        .set_option(metis::option::UFactor(TOLERANCE))
        .set_option(metis::option::NCuts(ATTEMPT_COUNT))
        .part_kway(&mut parts)
        .expect("METIS fails only without memory");
    Some(parts)
}
