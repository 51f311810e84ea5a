//! Applies the phases of an events file to a network and its policy.

use crate::error::{AnalysisError, Result};
use metaroute_network::{Network, Phase, Step, StepKind};
use metaroute_policy::{Policy, Sources};
use std::sync::Arc;

/// The network and the policy in force at some point of an events file.
pub struct Scenario {
    pub network: Network,
    pub policy: Arc<Policy>,
    pub version: u64,
    /// Whether a `rollout` event may deploy a policy that the prover rejects.
    pub allows_unsafe: bool,
    /// One message for each `rollout` event that was refused.
    pub refused_rollouts: Vec<String>,
}

impl Scenario {
    pub fn new(network: Network, policy: Arc<Policy>, version: u64) -> Self {
        Self { network, policy, version, allows_unsafe: false, refused_rollouts: Vec::new() }
    }

    /// Applies the steps of `phase`. `file_name` is that of the events file, for messages.
    pub fn apply_phase(&mut self, file_name: &str, phase: &Phase) -> Result<()> {
        phase.steps.iter().try_for_each(|step| self.apply_step(file_name, step))
    }

    /// Applies the steps of `phase` that fit this network, which may be another inventory than they were written for.
    /// Returns a warning for the first step that does not.
    pub(crate) fn apply_phase_to_base(&mut self, file_name: &str, phase: &Phase) -> Option<String> {
        let errors: Vec<_> = phase.steps.iter().filter_map(|step| self.apply_step(file_name, step).err()).collect();
        errors.first().map(|error| format!("the base is compared without an event that does not fit it: {error}"))
    }

    fn apply_step(&mut self, file_name: &str, step: &Step) -> Result<()> {
        let locate_error = |message: String| AnalysisError::from_line(file_name, step.line, message);
        match &step.kind {
            StepKind::Event(event) => self.network.apply(event).map_err(|error| locate_error(error.to_string()))?,
            StepKind::Rollout(sources) => {
                if let Some(reason) = self.deploy_policy(sources).map_err(locate_error)? {
                    let (line, policy_file) = (step.line, &sources.root);
                    self.refused_rollouts
                        .push(format!("{file_name}:{line}: the rollout of {policy_file} was refused: {reason}"));
                }
            }
        }
        Ok(())
    }

    /// Returns the reason if the rollout is refused.
    fn deploy_policy(&mut self, sources: &Sources) -> Result<Option<&'static str>, String> {
        if self.network.is_isolated() {
            return Ok(Some("an isolate partitions the network"));
        }
        let policy = metaroute_policy::compile(sources).map_err(|error| error.to_string())?;
        if !self.allows_unsafe && !metaroute_prover::is_accepted(&policy) {
            return Ok(Some("`metaroute check` rejects the policy"));
        }
        self.policy = Arc::new(policy);
        self.version += 1;
        Ok(None)
    }
}
