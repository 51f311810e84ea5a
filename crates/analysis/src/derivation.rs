//! Derives a stable state from a similar one, so that the work depends on what differs.

use crate::error::{AnalysisError, Result};
use metaroute_engine::{Model, Progress, Simulation, Totals};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::Policy;
use std::sync::Arc;

pub(crate) fn build_model(policy: Arc<Policy>, network: &Network) -> Result<Arc<Model>> {
    Model::new(policy, network.clone()).map(Arc::new).map_err(AnalysisError::from_input)
}

/// Returns the model of `policy` on `network`, which is `previous` if neither differs.
pub(crate) fn derive_model(previous: &Arc<Model>, policy: &Arc<Policy>, network: &Network) -> Result<Arc<Model>> {
    if is_model_of(previous, policy, network) { Ok(previous.clone()) } else { build_model(policy.clone(), network) }
}

/// Converges `model` for `destinations`, starting from `previous`. The totals have the route changes since `previous`.
pub(crate) fn derive_simulation(
    previous: Option<&Simulation>,
    model: Arc<Model>,
    destinations: &[DestinationId],
    progress: &Progress,
) -> (Simulation, Totals) {
    let add_totals = |simulation: Simulation, earlier_change_count: u64| {
        let mut totals = simulation.totals().clone();
        totals.route_change_count += earlier_change_count;
        (simulation, totals)
    };
    let Some(previous) = previous else { return add_totals(Simulation::converge(model, destinations, progress), 0) };
    if is_simulation_of(previous, model.policy(), model.network(), destinations) {
        return (previous.clone(), Totals { route_change_count: 0, ..previous.totals().clone() });
    }
    if has_policy(previous.model(), model.policy()) {
        return add_totals(previous.apply_network(model, destinations, progress), 0);
    }
    // The network changes first, then the policy. If the old policy does not fit the new network, no state is near.
    let Ok(intermediate) = derive_model(previous.model(), previous.model().policy(), model.network()) else {
        return derive_simulation(None, model, destinations, progress);
    };
    let (intermediate, totals) = derive_simulation(Some(previous), intermediate, destinations, progress);
    add_totals(intermediate.apply_policy(model, progress), totals.route_change_count)
}

/// Returns true if `simulation` is known to be the stable state of `policy` on `network`, for exactly `destinations`.
pub(crate) fn is_simulation_of(
    simulation: &Simulation,
    policy: &Arc<Policy>,
    network: &Network,
    destinations: &[DestinationId],
) -> bool {
    is_model_of(simulation.model(), policy, network)
        && simulation.classes().iter().map(<[_]>::len).sum::<usize>() == destinations.len()
        && destinations.iter().all(|&destination| simulation.get_class(destination).is_some())
}

fn is_model_of(model: &Model, policy: &Arc<Policy>, network: &Network) -> bool {
    model.network().shares_state_with(network) && has_policy(model, policy)
}

fn has_policy(model: &Model, policy: &Arc<Policy>) -> bool {
    Arc::ptr_eq(model.policy(), policy) || model.policy().sources == policy.sources
}
