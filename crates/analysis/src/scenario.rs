//! Applies the phases of an events file to a network and its policy.

use crate::error::{AnalysisError, Result};
use itertools::Itertools;
use metaroute_network::{Network, Phase, RouterId, ScriptLine, ScriptLineKind};
use metaroute_policy::{Policy, Sources, ir::CompiledPolicy};
use metaroute_prover::{compute_compatibility_key, find_incompatibility};
use std::sync::Arc;

/// A policy, with the routers that run it.
pub(crate) type PolicyVersion = (Arc<Policy>, Vec<RouterId>);

/// The network and the policy in force at some point of an events file.
pub struct Scenario {
    pub network: Network,
    pub policy: Arc<CompiledPolicy>,
    pub version: u64,
    /// Whether a `rollout` event may deploy a policy that the prover rejects.
    pub allows_unsafe: bool,
    /// One message for each `rollout` event that was refused.
    pub refused_rollouts: Vec<String>,
    /// Empty until a `canary` event. Then each version that routers run.
    pub(crate) versions: Vec<PolicyVersion>,
}

impl Scenario {
    pub fn new(network: Network, policy: Arc<CompiledPolicy>, version: u64) -> Self {
        Self { network, policy, version, allows_unsafe: false, refused_rollouts: Vec::new(), versions: Vec::new() }
    }

    /// Applies the steps of `phase`. `file_name` is that of the events file, for messages.
    pub fn apply_phase(&mut self, file_name: &str, phase: &Phase) -> Result<()> {
        phase.steps.iter().try_for_each(|step| self.apply_step(file_name, step))
    }

    /// Applies the steps of `phase` that fit this network, which may be another inventory than they were written for.
    /// Returns a warning for the first step that does not. A rollout or canary is part of the change.
    pub(crate) fn apply_phase_to_base(&mut self, file_name: &str, phase: &Phase) -> Option<String> {
        let steps = phase.steps.iter().filter(|step| matches!(step.kind, ScriptLineKind::Event(_)));
        let errors: Vec<_> = steps.filter_map(|step| self.apply_step(file_name, step).err()).collect();
        errors.first().map(|error| format!("the base is compared without an event that does not fit it: {error}"))
    }

    fn apply_step(&mut self, file_name: &str, step: &ScriptLine) -> Result<()> {
        let locate_error = |message: String| AnalysisError::from_line(file_name, step.line, message);
        let (name, sources, refusal) = match &step.kind {
            ScriptLineKind::Event(event) => {
                return self.network.apply(event).map_err(|error| locate_error(error.to_string()));
            }
            ScriptLineKind::Rollout(sources) => ("rollout", sources, self.deploy_policy(sources)),
            ScriptLineKind::Canary { sources, attribute, values } => {
                let is_selected = self.network.match_routers(attribute, values).map_err(|error| error.to_string());
                ("canary", sources, is_selected.and_then(|is_selected| self.deploy_canary(sources, &is_selected)))
            }
        };
        if let Some(reason) = refusal.map_err(locate_error)? {
            self.refused_rollouts
                .push(format!("{file_name}:{}: the {name} of {} was refused: {reason}", step.line, sources.root));
        }
        Ok(())
    }

    /// Switches the selected routers to `sources`. Returns the reason if the versions are not proved safe together.
    fn deploy_canary(&mut self, sources: &Sources, is_selected: &[bool]) -> Result<Option<String>, String> {
        let routers = self.network.list_routers();
        let mut versions = self.versions.clone();
        versions
            .extend(self.versions.is_empty().then(|| (self.policy.load_policy().clone(), routers.clone().collect())));
        versions.iter_mut().for_each(|(_, routers)| routers.retain(|&router| !is_selected[router.index()]));
        let selected = routers.filter(|&router| is_selected[router.index()]);
        match versions.iter_mut().find(|(policy, _)| policy.sources == *sources) {
            Some((_, routers)) => routers.extend(selected),
            None => versions.push((
                metaroute_policy::compile(sources).map_err(|error| error.to_string())?.into(),
                selected.collect(),
            )),
        }
        // A version that is being replaced still runs while the routers switch.
        if let Some(reason) = find_conflict(&versions.iter().map(|(policy, _)| &**policy).collect_vec())? {
            return Ok(Some(reason));
        }
        versions.retain(|(_, routers)| !routers.is_empty());
        let mixed = versions[1..].iter().try_fold(versions[0].0.clone(), |mixed, (policy, routers)| {
            let names = routers.iter().map(|&router| self.network.get_router_name(router)).collect_vec();
            mixed.mix_version(policy, &names).map(Arc::new)
        })?;
        self.policy = CompiledPolicy::new(mixed).into();
        self.versions = versions;
        Ok(None)
    }

    /// Returns the reason if the rollout is refused.
    fn deploy_policy(&mut self, sources: &Sources) -> Result<Option<String>, String> {
        if self.network.is_isolated() {
            return Ok(Some("an isolate partitions the network".into()));
        }
        let policy = metaroute_policy::compile(sources).map_err(|error| error.to_string())?;
        if !self.allows_unsafe && !metaroute_prover::is_accepted(&policy) {
            return Ok(Some("`metaroute check` rejects the policy".into()));
        }
        self.policy = CompiledPolicy::new(policy.into()).into();
        self.versions.clear();
        self.version += 1;
        Ok(None)
    }
}

/// Returns why routers cannot run `versions` side by side.
fn find_conflict(versions: &[&Policy]) -> Result<Option<String>, String> {
    let Some((newest, others)) = versions.split_last() else { return Ok(None) };
    for other in others {
        if let Some(report) = find_incompatibility(newest, other) {
            return Ok(Some(report.message));
        }
    }
    let has_shared_proof =
        versions.len() <= 2 || versions.iter().map(|policy| compute_compatibility_key(policy)).all_equal();
    Ok((!has_shared_proof).then(|| format!("the {} versions in force are not proved safe together", versions.len())))
}
