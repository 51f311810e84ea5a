//! Whether workers can run the network that events produce. A committed event that they cannot run removes every route.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_analysis::Scenario;
use metaroute_api::{ApiError, ApiResult};
use metaroute_engine::Model;
use metaroute_network::{Event, EventScript, Network, Phase, ScriptLine, ScriptLineKind};
use metaroute_policy::{compile, ir::CompiledPolicy, poll_cancellation};
use metaroute_prover::is_accepted;

use super::Intent;
use crate::state::{Rollout, State};

impl Intent {
    /// Checks a whole events file, which may take seconds.
    pub(crate) fn validate_events(&self, state: &State, script: &EventScript) -> ApiResult<()> {
        let policies = compile_policies(state)?;
        let programs = policies.iter().map(|policy| policy.declarations()).collect_vec();
        // A cancelled proof ends the validation with an error that no client reads.
        script.validate(&self.network, &programs, is_accepted).map_err(ApiError::bad_input)?;
        policies
            .into_iter()
            .try_for_each(|policy| check_batches(script, Scenario::new(self.network.clone(), policy, self.version)))
    }
}

/// Checks the state after each rollout and each run of events, which are the units that `inject` commits.
fn check_batches(script: &EventScript, mut scenario: Scenario) -> ApiResult<()> {
    let is_event = |step: &ScriptLine| matches!(step.kind, ScriptLineKind::Event(_));
    let keeps_model_valid =
        |step: &ScriptLine| matches!(&step.kind, ScriptLineKind::Event(event) if !has_attributes(event));
    for steps in
        script.phases.iter().flat_map(|phase| phase.steps.chunk_by(|step, next| is_event(step) && is_event(next)))
    {
        poll_cancellation();
        scenario.apply_phase(&script.file, &Phase { steps: steps.to_vec() })?;
        if let Some(step) = steps.iter().rfind(|step| !keeps_model_valid(step)) {
            check_model(&scenario.policy, &scenario.network)
                .map_err(|error| ApiError::bad_input(format!("{}:{}: {error}", script.file, step.line)))?;
        }
    }
    Ok(())
}

/// Compiles the policies that an event must fit: the committed one, and any that is being prepared.
pub(super) fn compile_policies(state: &State) -> ApiResult<Vec<Arc<CompiledPolicy>>> {
    let committed = state.get_active().map(|active| active.sources);
    let prepared =
        state.get_last_reserved().filter(|rollout| rollout.inventory.is_none() && !rollout.rollback_inventory);
    // Only the rollout that ended its batch at the reservation has its sources in the state.
    let prepared = prepared.and_then(Rollout::get_reserved_sources).filter(|&id| state.blobs.contains(id));
    let compile_policy = |id| {
        let sources = state.blobs.decode_shared(id).map_err(ApiError::internal)?;
        compile(&sources).map(|policy| CompiledPolicy::new(policy.into()).into()).map_err(ApiError::internal)
    };
    committed.into_iter().chain(prepared).dedup().map(compile_policy).collect()
}

/// Only new attribute values can violate a declaration or widen a weight.
pub(super) fn has_attributes(event: &Event) -> bool {
    matches!(event, Event::LinkSet { .. } | Event::Announce { .. })
}

/// Builds the model as a worker does, which checks the declarations and the engine's limits.
pub(super) fn check_model(policy: &Arc<CompiledPolicy>, network: &Network) -> ApiResult<()> {
    Model::build(policy.clone(), network.clone(), None).map(drop).map_err(ApiError::bad_input)
}
