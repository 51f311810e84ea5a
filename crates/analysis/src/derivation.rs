//! Derives a stable state from a similar one, so that the work depends on what differs.

use crate::error::{AnalysisError, Result};
use metaroute_engine::{Model, Progress, Simulation, Totals};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::ir::CompiledPolicy;
use std::sync::Arc;

pub(crate) fn build_model(policy: Arc<CompiledPolicy>, network: &Network) -> Result<Arc<Model>> {
    Model::build(policy, network.clone(), None).map(Arc::new).map_err(AnalysisError::from_input)
}

/// Returns the model of `policy` on `network`, which is `previous` if neither differs.
pub(crate) fn derive_model(
    previous: &Arc<Model>,
    policy: &Arc<CompiledPolicy>,
    network: &Network,
) -> Result<Arc<Model>> {
    if is_model_of(previous, policy, network) {
        return Ok(previous.clone());
    }
    Model::build(policy.clone(), network.clone(), Some(previous)).map(Arc::new).map_err(AnalysisError::from_input)
}

/// Converges `model` for `destinations`, starting from `previous`. The totals have the route changes since `previous`.
pub(crate) fn derive_simulation(
    previous: Option<&Simulation>,
    model: Arc<Model>,
    destinations: &[DestinationId],
    progress: &Progress,
) -> (Simulation, Totals) {
    derive_by(previous, (model, destinations), progress, |old, model| old.apply_model(model, destinations, progress))
}

/// As [`derive_simulation`], by [`Simulation::switch_model`].
pub(crate) fn switch_simulation(
    previous: Option<&Simulation>,
    sibling: Option<&Simulation>,
    model: Arc<Model>,
    destinations: &[DestinationId],
    progress: &Progress,
) -> (Simulation, Totals) {
    derive_by(previous, (model, destinations), progress, |old, model| {
        old.switch_model(sibling, model, destinations, progress)
    })
}

fn derive_by(
    previous: Option<&Simulation>,
    (model, destinations): (Arc<Model>, &[DestinationId]),
    progress: &Progress,
    run_transition: impl FnOnce(&Simulation, Arc<Model>) -> Simulation,
) -> (Simulation, Totals) {
    let simulation = match previous {
        Some(previous) if is_simulation_of(previous, model.compiled_policy(), model.network(), destinations) => {
            return (previous.clone(), Totals { route_change_count: 0, ..previous.totals().clone() });
        }
        Some(previous) => run_transition(previous, model),
        None => Simulation::converge(model, destinations, progress),
    };
    let totals = simulation.totals().clone();
    (simulation, totals)
}

/// Returns true if `simulation` is known to be the stable state of `policy` on `network`, for exactly `destinations`.
pub(crate) fn is_simulation_of(
    simulation: &Simulation,
    policy: &Arc<CompiledPolicy>,
    network: &Network,
    destinations: &[DestinationId],
) -> bool {
    is_model_of(simulation.model(), policy, network) && simulation.classes().has_destinations(destinations)
}

pub(crate) fn is_model_of(model: &Model, policy: &Arc<CompiledPolicy>, network: &Network) -> bool {
    model.network().shares_state_with(network) && model.compiled_policy() == policy
}
