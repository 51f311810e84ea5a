//! Runs the phases of `simulate` with ordinary path-vector, which also runs rejected policies.

use super::simulate::{FinalRoutes, Inputs, Outcome};
use super::supervisor::describe_timeout;
use metaroute_analysis::{DryRunReport, PhaseReport, Scenario};
use metaroute_engine::{Model, Progress};
use metaroute_network::StepKind;
use metaroute_plain::{Options, Simulation};
use metaroute_policy::compile;
use metaroute_prover::is_accepted;
use std::{sync::Arc, time::Instant};

/// Returns whether the prover rejects the policy, or that of a `rollout` event.
pub(super) fn has_rejected_policy(inputs: &Inputs) -> bool {
    let mut steps = inputs.events.phases.iter().flat_map(|phase| &phase.steps);
    !is_accepted(inputs.model.policy())
        || steps.any(|step| match &step.kind {
            StepKind::Rollout(sources) => compile(sources).is_ok_and(|policy| !is_accepted(&policy)),
            StepKind::Event(_) => false,
        })
}

/// Runs the phases up to the first that does not converge.
pub(super) fn run_phases(
    Inputs { model, events, .. }: Inputs,
    options: Options,
    allows_unsafe: bool,
    progress: &Progress,
    on_phase: &dyn Fn(PhaseReport),
) -> anyhow::Result<Outcome> {
    events.validate(model.network(), &[&model.policy().program], |policy| {
        allows_unsafe || metaroute_prover::is_accepted(policy)
    })?;
    let mut scenario = Scenario { allows_unsafe, ..Scenario::new(model.network().clone(), model.policy().clone(), 1) };
    let converge_model = |model| Simulation::converge(model, options, progress);
    let mut phases = Vec::new();
    let mut run_phase = |scenario: &Scenario, converge: &dyn Fn() -> Simulation| {
        let (start, simulation) = (Instant::now(), converge());
        let seconds = start.elapsed().as_secs_f64();
        let mut phase = PhaseReport::from_totals(simulation.totals(), scenario.version, seconds, &scenario.network);
        phase.converged = simulation.is_converged();
        phases.push(phase.clone());
        on_phase(phase);
        simulation
    };

    let mut simulation = run_phase(&scenario, &|| converge_model(model.clone()));
    for phase in &events.phases {
        if !simulation.is_converged() {
            break;
        }
        let version = scenario.version;
        scenario.apply_phase(&events.file, phase)?;
        let model = Arc::new(Model::new(scenario.policy.clone(), scenario.network.clone())?);
        simulation = run_phase(&scenario, &|| match scenario.version == version {
            true => simulation.apply_network(model.clone(), progress),
            false => converge_model(model.clone()),
        });
    }
    let has_timed_out = !simulation.is_converged() && simulation.dispute_wheel().is_none();
    let warnings = options.timeout.filter(|_| has_timed_out).map(describe_timeout).into_iter().collect();
    Ok(Outcome {
        loads: None,
        report: DryRunReport {
            phases,
            warnings,
            refused_rollouts: scenario.refused_rollouts,
            ..DryRunReport::default()
        },
        dispute_wheel: simulation.dispute_wheel().cloned(),
        routes: simulation.is_converged().then(|| FinalRoutes {
            network: scenario.network,
            get_selection: Box::new(move |router, destination| simulation.get_selection(router, destination)),
        }),
    })
}
