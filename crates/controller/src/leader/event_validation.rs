//! Whether workers can run the network that events produce. A committed event that they cannot run removes every route.

use std::sync::Arc;

use metaroute_analysis::Scenario;
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::{Event, EventScript, Network, Phase, ScriptLine, ScriptLineKind};
use metaroute_policy::{Policy, compile, ir::CompiledPolicy, poll_cancellation};
use metaroute_prover::is_accepted;

use super::Intent;

impl Intent {
    /// Checks a whole events file, which may take seconds.
    pub(crate) fn validate_events(&self, script: &EventScript) -> ApiResult<()> {
        let policy = Arc::new(CompiledPolicy::new(self.compile_policy()?));
        // A cancelled proof ends the validation with an error that no client reads.
        script.validate(&self.network, &[policy.declarations()], is_accepted).map_err(ApiError::bad_input)?;
        check_batches(script, Scenario::new(self.network.clone(), policy, self.version))
    }

    /// Returns the policy that events must fit. A rollout that they do not fit fails its confirmation.
    pub(super) fn compile_policy(&self) -> ApiResult<Arc<Policy>> {
        compile(&self.policy).map(Arc::new).map_err(ApiError::internal)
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
            check_declarations(scenario.policy.load_policy(), &scenario.network)
                .map_err(|error| ApiError::bad_input(format!("{}:{}: {error}", script.file, step.line)))?;
        }
    }
    Ok(())
}

/// Only new attribute values can violate a declaration.
pub(super) fn has_attributes(event: &Event) -> bool {
    matches!(event, Event::LinkSet { .. } | Event::Announce { .. })
}

/// Binds the attributes as a worker does. The engine refuses nothing else.
pub(super) fn check_declarations(policy: &Policy, network: &Network) -> ApiResult<()> {
    network.bind(&policy.program).map(drop).map_err(ApiError::bad_input)
}
