//! Generation of a traffic matrix.

use super::destinations::Customer;
use super::join_lines;
use super::topology::{Tier, Topology};
use itertools::Itertools;
use rand::Rng;

const MBPS_PER_ROUTER: f64 = 40.0;
/// The lowest capacity of a link that does not end at an edge router, so no policy overloads such a link.
const MAX_TOTAL_MBPS: f64 = 100_000.0;
/// A tenth of the lowest capacity of any link.
const MAX_DEMAND_MBPS: f64 = 1_000.0;
const PARETO_SHAPE: f64 = 1.2;

/// Returns `demand_count` demands from edge routers to random prefixes. Their rates are heavy-tailed.
pub(super) fn generate_demands(
    topology: &Topology,
    customers: &[Customer],
    demand_count: usize,
    random: &mut impl Rng,
) -> String {
    let sources = topology.routers.iter().max_set_by_key(|router| router.tier == Tier::Edge);
    let prefixes = customers.iter().flat_map(|customer| &customer.prefixes).collect_vec();
    let weights = (0..demand_count).map(|_| (1.0 - random.random::<f64>()).powf(-1.0 / PARETO_SHAPE)).collect_vec();
    let scale = MAX_TOTAL_MBPS.min(MBPS_PER_ROUTER * topology.routers.len() as f64) / weights.iter().sum::<f64>();
    let rows = weights.into_iter().map(|weight| {
        let router = &sources[random.random_range(0..sources.len())].name;
        let prefix = prefixes[random.random_range(0..prefixes.len())];
        format!("{router},{prefix},{:.3}", MAX_DEMAND_MBPS.min((weight * scale * 1000.0).floor() / 1000.0))
    });
    join_lines("router,destination,mbps", rows)
}
