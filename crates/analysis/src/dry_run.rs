//! The dry run: converge, audit, diff, then the same after each phase of events.

use crate::comparison::{ComparisonOutput, compare_simulations};
use crate::error::{AnalysisError, Result};
use crate::{Assertions, Base, DryRunReport, PhaseReport, Scenario, Slice};
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Simulation, Totals, Violation};
use metaroute_network::{DestinationId, EventScript, Network, Phase, StepKind};
use metaroute_policy::Policy;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Instant};

/// The compiled inputs of a dry run. The prover must have accepted both policies.
pub struct DryRun<'a> {
    pub model: Arc<Model>,
    pub version: u64,
    /// The converged base policy, on the same network and destinations.
    pub base: Option<Base>,
    pub events: &'a EventScript,
    pub assertions: &'a Assertions,
    pub progress: &'a Progress,
    /// Called as each phase ends.
    pub on_phase: &'a dyn Fn(PhaseReport),
}

impl DryRun<'_> {
    /// Runs on all destinations. Returns the report and the final routes.
    pub fn run(self) -> Result<(DryRunReport, Simulation)> {
        let (model, assertions) = (self.model.clone(), self.assertions);
        let destinations = model.network().list_destinations().collect();
        let (output, simulation) = self.run_slice(Slice::WHOLE, destinations)?;
        Ok((output.finish(assertions, model.network()), simulation))
    }

    /// Returns the report of [`Self::run`], and keeps the routes only if a diff, an event or an assertion needs them.
    pub fn compute_report(self) -> Result<DryRunReport> {
        if self.base.is_some() || !self.events.phases.is_empty() || !self.assertions.is_empty() {
            return Ok(self.run()?.0);
        }
        let (network, start) = (self.model.network(), Instant::now());
        let totals = Simulation::compute_totals(&self.model, &network.list_destinations().collect_vec(), self.progress);
        let phase =
            PhaseOutput { version: self.version, seconds: start.elapsed().as_secs_f64(), totals, comparison: None };
        let phases = vec![self.report_phase(phase, network)];
        let output = DryRunOutput { phases, refused_rollouts: Vec::new(), warnings: self.list_warnings(false) };
        Ok(output.finish(self.assertions, network))
    }

    /// Runs on `destinations`, which are those of `slice`, and on the slice's share of those that events add.
    pub(crate) fn run_slice(
        mut self,
        slice: Slice,
        mut destinations: Vec<DestinationId>,
    ) -> Result<(DryRunOutput, Simulation)> {
        self.validate_inputs(slice)?;
        let mut scenario = Scenario::new(self.model.network().clone(), self.model.policy().clone(), self.version);

        let (base, start) = (self.base.take(), Instant::now());
        let has_same_network = |base: &&Base| base.simulation.model().network().shares_state_with(self.model.network());
        let mut simulation = match base.as_ref().filter(has_same_network) {
            Some(base) => base.simulation.apply_policy(self.model.clone(), self.progress),
            None => Simulation::converge(self.model.clone(), &destinations, self.progress),
        };
        let mut phases = vec![self.check_phase(&simulation, base.as_ref(), scenario.version, start)?];
        let warnings = self.list_warnings(base.is_some());
        drop(base);

        for phase in &self.events.phases {
            let old_count = scenario.network.destination_count() as DestinationId;
            scenario.apply_phase(&self.events.file, phase)?;
            let added = old_count..scenario.network.destination_count() as DestinationId;
            destinations.extend(added.filter(|destination| destination % slice.count == slice.index));
            let start = Instant::now();
            simulation = self.converge_phase(simulation, &scenario, phase, &destinations)?;
            phases.push(self.check_phase(&simulation, None, scenario.version, start)?);
        }
        Ok((DryRunOutput { phases, refused_rollouts: scenario.refused_rollouts, warnings }, simulation))
    }

    fn validate_inputs(&self, slice: Slice) -> Result<()> {
        let mut network = self.model.network().clone();
        self.events
            .validate(&network, &[&self.model.policy().program], metaroute_prover::is_accepted)
            .map_err(AnalysisError::from_input)?;
        // One slice that fails is enough to fail the job.
        if self.assertions.is_empty() || slice.index > 0 {
            return Ok(());
        }
        // An assertion may name a prefix that only an event announces.
        for step in self.events.phases.iter().flat_map(|phase| &phase.steps) {
            if let StepKind::Event(event) = &step.kind {
                network.apply(event).map_err(AnalysisError::from_input)?;
            }
        }
        self.assertions.validate(&network)
    }

    fn converge_phase(
        &self,
        previous: Simulation,
        scenario: &Scenario,
        phase: &Phase,
        destinations: &[DestinationId],
    ) -> Result<Simulation> {
        let model = build_model(scenario.policy.clone(), &scenario.network)?;
        Ok(if Arc::ptr_eq(previous.model().policy(), &scenario.policy) {
            previous.apply_network(model, destinations, self.progress)
        } else if phase.steps.iter().all(|step| matches!(step.kind, StepKind::Rollout(_))) {
            previous.apply_policy(model, self.progress)
        } else {
            drop(previous);
            Simulation::converge(model, destinations, self.progress)
        })
    }

    fn check_phase(
        &self,
        simulation: &Simulation,
        base: Option<&Base>,
        version: u64,
        start: Instant,
    ) -> Result<PhaseOutput> {
        let seconds = start.elapsed().as_secs_f64();
        let comparison = Some(compare_simulations(base, simulation, self.assertions, &[], self.progress)?);
        let output = PhaseOutput { version, seconds, totals: simulation.totals().clone(), comparison };
        Ok(self.report_phase(output, simulation.model().network()))
    }

    fn report_phase(&self, output: PhaseOutput, network: &Network) -> PhaseOutput {
        (self.on_phase)(PhaseReport::from_totals(&output.totals, output.version, output.seconds, network));
        output
    }

    fn list_warnings(&self, has_base: bool) -> Vec<String> {
        let policy = self.model.policy();
        let diagnostics = policy.warnings.iter().chain(self.model.bindings().warnings());
        diagnostics
            .map(|warning| format!("{}: {}", policy.sources.locate_span(warning.span), warning.message))
            .chain(self.assertions.list_missing_base_warnings().filter(|_| !has_base))
            .collect()
    }
}

pub(crate) fn build_model(policy: Arc<Policy>, network: &Network) -> Result<Arc<Model>> {
    Model::new(policy, network.clone()).map(Arc::new).map_err(AnalysisError::from_input)
}

/// The result of some slices of a dry run. `refused_rollouts` and `warnings` are the same in every slice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DryRunOutput {
    phases: Vec<PhaseOutput>,
    refused_rollouts: Vec<String>,
    pub(crate) warnings: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PhaseOutput {
    version: u64,
    seconds: f64,
    totals: Totals,
    comparison: Option<ComparisonOutput>,
}

impl DryRunOutput {
    pub(crate) fn merge(&mut self, other: Self) {
        for (phase, other) in self.phases.iter_mut().zip(other.phases) {
            phase.seconds = phase.seconds.max(other.seconds);
            phase.totals += other.totals;
            if let (Some(comparison), Some(other)) = (&mut phase.comparison, other.comparison) {
                comparison.merge(other);
            }
        }
    }

    pub(crate) fn finish(self, assertions: &Assertions, network: &Network) -> DryRunReport {
        let mut report =
            DryRunReport { refused_rollouts: self.refused_rollouts, warnings: self.warnings, ..Default::default() };
        for (index, phase) in (0..).zip(self.phases) {
            report.phases.push(PhaseReport::from_totals(&phase.totals, phase.version, phase.seconds, network));
            let comparison = phase.comparison.map(|output| output.finish(assertions, network)).unwrap_or_default();
            if index == 0 {
                report.warnings.extend(comparison.removed_routers.first().map(|name| {
                    format!("the update removes {} routers, such as `{name}`", comparison.removed_routers.len())
                }));
                (report.diff, report.assertions) = (comparison.diff, comparison.assertions);
                continue;
            }
            for failure in comparison.assertions.into_iter().filter(|result| !result.holds) {
                if let Some(result) =
                    report.assertions.iter_mut().find(|result| result.holds && result.line == failure.line)
                {
                    *result = crate::AssertionResult { phase: Some(index), ..failure };
                }
            }
        }
        report
    }
}

impl PhaseReport {
    /// Returns the report of a phase that converged.
    pub fn from_totals(totals: &Totals, version: u64, convergence_seconds: f64, network: &Network) -> Self {
        Self {
            converged: true,
            version,
            convergence_seconds,
            routed_count: totals.routed_count,
            prohibited_count: totals.prohibited_count,
            route_change_count: totals.route_change_count,
            violation_count: totals.violation_count,
            destination_class_count: totals.class_count,
            forwarding_digest: format!("{:016x}", totals.digest),
            violations: totals.violations.iter().map(|violation| describe_violation(violation, network)).collect(),
        }
    }
}

fn describe_violation(violation: &Violation, network: &Network) -> String {
    let prefix = network.prefixes().get(violation.destination as usize);
    let prefix = prefix.map_or("a prefix that an event announced".into(), ToString::to_string);
    format!("{prefix} at {}: {}", network.get_router_name(violation.router), violation.kind)
}
