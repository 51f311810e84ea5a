//! Whether workers can run the network that events produce. A committed event that they cannot run removes every route.

use std::sync::Arc;

use metaroute_analysis::Scenario;
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::{Bindings, Event, EventScript, Network, Phase, ScriptLine, ScriptLineKind};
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
    fn compile_policy(&self) -> ApiResult<Arc<Policy>> {
        compile(&self.policy).map(Arc::new).map_err(ApiError::internal)
    }
}

/// The last network that has passed [`Self::check_network`], with the policy and the values of its attributes.
#[derive(Clone, Default)]
pub(super) struct DeclarationChecker(Option<Arc<(Arc<Policy>, Network, Bindings)>>);

impl DeclarationChecker {
    /// Checks `network` against the policy of `intent`. After announcements and withdrawals, it binds only their attributes.
    pub(super) fn check_network(&mut self, intent: &Intent, network: &Network) -> ApiResult<()> {
        let last = self.0.as_deref().filter(|(policy, ..)| policy.sources == *intent.policy);
        let policy = last.map_or_else(|| intent.compile_policy(), |(policy, ..)| Ok(policy.clone()))?;
        let updated =
            last.and_then(|(_, old, bindings)| network.update_origin_bindings(&policy.program, (old, bindings)));
        let bindings = updated.map_or_else(|| network.bind(&policy.program), Ok).map_err(ApiError::bad_input)?;
        self.0 = Some(Arc::new((policy, network.clone(), bindings)));
        Ok(())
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
            // The engine refuses nothing that binds.
            (scenario.network.bind(&scenario.policy.load_policy().program))
                .map_err(|error| ApiError::bad_input(format!("{}:{}: {error}", script.file, step.line)))?;
        }
    }
    Ok(())
}

/// Only new attribute values can violate a declaration.
pub(super) fn has_attributes(event: &Event) -> bool {
    matches!(event, Event::LinkSet { .. } | Event::Announce { .. })
}
