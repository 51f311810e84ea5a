//! `multipath`, as BIRD's merging of equal routes into one kernel route.
//!
//! BIRD merges routes that are equal up to their `cost`, so `bgp_originator_id`, which it compares later, breaks the ties.
//! The pipe to the master table ranks each route again, without the components that follow `multipath`.

use crate::originations::OwnRoutes;
use crate::{Export, ExportError};
use itertools::Itertools;
use metaroute_network::{ArcContext, Bindings, Network, RouterId};
use metaroute_policy::{Context, Multipath, Operand, Program};
use std::collections::HashMap;

/// The limits of BIRD's `merge paths` and of the `weight` of a next hop.
const MAX_PATH_COUNT: usize = 255;
const MAX_WEIGHT: u64 = 256;
/// The name of the function that ranks a route for forwarding, after the scope of its generation.
pub(crate) const FORWARDING_RANK_SUFFIX: &str = "_store_forwarding_rank";

pub(crate) struct PathMerging {
    pub(crate) max_path_count: usize,
    /// The number of components that must tie, if a later one affects the rank.
    pub(crate) component_count: Option<usize>,
    /// By arc. Empty if traffic divides equally.
    pub(crate) weights: Vec<u64>,
}

impl PathMerging {
    pub(crate) fn new(
        Multipath { component_count, max_link_count, weight }: Multipath,
        (program, network, bindings): (&Program, &Network, &Bindings),
        max_ranks: &[u64],
        own_routes: &[OwnRoutes],
    ) -> Result<Self, ExportError> {
        let mut later = program.components.iter().zip(max_ranks).skip(component_count);
        let has_later_rank = later.any(|(component, &max_rank)| max_rank > 0 || component.absent.is_some());
        if has_later_rank {
            check_originations(own_routes, component_count)?;
        }
        let read_weights = |id| {
            let create_context = |arc| ArcContext { program, network, bindings, arc, prefix: Default::default() };
            network.list_arcs().map(|arc| create_context(arc).get_value(Operand::Link(id))).collect()
        };
        Ok(Self {
            max_path_count: max_link_count.min(MAX_PATH_COUNT),
            component_count: has_later_rank.then_some(component_count),
            weights: weight.map_or(Ok(Vec::new()), |id| reduce_weights(network, read_weights(id)))?,
        })
    }
}

/// Fails if a learned route could tie with an origination in the first `component_count` components. Whether it then carries
/// packets depends on the other routes, which a filter cannot read.
fn check_originations(own_routes: &[OwnRoutes], component_count: usize) -> Result<(), ExportError> {
    let mut ranks_by_prefix = HashMap::new();
    for ((_, values), prefixes) in own_routes.iter().flatten() {
        let ranks = values[..component_count].iter().map(|&(rank, _)| rank).collect_vec();
        for prefix in prefixes {
            if *ranks_by_prefix.entry(prefix).or_insert_with(|| ranks.clone()) != ranks {
                return Err(ExportError::UnsupportedNetwork(format!(
                    "BIRD cannot express `multipath` exactly for {prefix}, whose originations differ in rank within it; \
                     move the later components into `multipath`"
                )));
            }
        }
    }
    Ok(())
}

/// Divides the weights of each router's arcs by their greatest common divisor.
fn reduce_weights(network: &Network, mut weights: Vec<u64>) -> Result<Vec<u64>, ExportError> {
    for router in network.list_routers() {
        let arcs = network.get_incoming_arcs(router);
        let divisor = arcs.iter().map(|arc| weights[arc.index()]).fold(0, compute_gcd);
        arcs.iter().for_each(|arc| weights[arc.index()] /= divisor);
        if let Some(weight) = arcs.iter().map(|arc| weights[arc.index()]).max().filter(|&weight| weight > MAX_WEIGHT) {
            return Err(ExportError::UnsupportedNetwork(format!(
                "BIRD cannot express the `weight` of the links of router {:?} exactly: the largest is {weight} times \
                 their greatest common divisor, and the limit is {MAX_WEIGHT}",
                network.get_router_name(router)
            )));
        }
    }
    Ok(weights)
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}

impl Export<'_> {
    /// Whether more links of `router` could tie than it may use. BIRD then chooses among them by its own order.
    pub(crate) fn can_exceed_max_paths(&self, router: RouterId) -> bool {
        let link_count = self.network.get_incoming_arcs(router).len();
        self.merging.as_ref().is_some_and(|merging| link_count > merging.max_path_count)
    }
}
