//! Runs the phases of `simulate` with ordinary path-vector, which also runs rejected policies.

use super::run_types::{FinalRoutes, Inputs, Outcome};
use super::supervisor::describe_timeout;
use crate::commands::warnings::print_policy_warnings;
use anyhow::{bail, ensure};
use metaroute_analysis::{DryRun, DryRunReport, PhaseReport, Scenario, compute_link_loads};
use metaroute_api::Timeout;
use metaroute_engine::{self as engine, Model, Progress};
use metaroute_network::{Network, ScriptLineKind};
use metaroute_plain::{Options, Simulation};
use metaroute_policy::{Policy, compile};
use metaroute_prover::is_accepted;
use std::{sync::Arc, time::Instant};

/// Returns whether the prover rejects the policy, or that of a `rollout` event.
pub(super) fn has_rejected_policy(inputs: &Inputs) -> bool {
    let mut steps = inputs.events.phases.iter().flat_map(|phase| &phase.steps);
    !is_accepted(inputs.model.policy())
        || steps.any(|step| matches!(&step.kind, ScriptLineKind::Rollout(sources) if compile(sources).is_ok_and(|policy| !is_accepted(&policy))))
}

/// Fails if an `aggregate` or `advertise` rule of `policy`, which only the engine runs, concerns a prefix of `network`.
pub(super) fn reject_dependencies(policy: &Policy, network: &Network) -> anyhow::Result<()> {
    for (_, rule) in policy.program.list_dependencies() {
        let is_concerned =
            |prefix: &&_| rule.kind.watches_prefix(prefix) || rule.kind.controlled_prefixes().contains(prefix);
        if let Some(prefix) = network.prefixes().iter().find(is_concerned) {
            bail!("the `aggregate` or `advertise` rule for {prefix} needs an accepted policy and `--protocol ordered`");
        }
    }
    Ok(())
}

/// Returns the stable state that `policy`, which may be rejected, reaches in synchronous rounds.
pub(super) fn converge_policy(policy: Arc<Policy>, network: &Network) -> anyhow::Result<engine::Simulation> {
    let policy = super::input::fit_policy(policy, network, true)?;
    print_policy_warnings(&policy, network);
    reject_dependencies(&policy, network)?;
    let (model, timeout) = (Model::new(policy, network.clone())?, Timeout::default().to_duration());
    let simulation =
        Simulation::converge(model.into(), Options { seed: 0, timeout: Some(timeout) }, &Progress::default());
    match simulation.dispute_wheel() {
        _ if simulation.is_converged() => convert_routes(&simulation),
        Some(wheel) => bail!("the policy does not converge on this network\n{wheel}"),
        None => bail!(describe_timeout(timeout)),
    }
}

/// Returns the converged routes in the form that the analyses read.
fn convert_routes(simulation: &Simulation) -> anyhow::Result<engine::Simulation> {
    let routes = engine::Simulation::from_selections(simulation.model().clone(), |router, id| {
        simulation.get_selection(router, id)
    });
    ensure!(
        routes.classes().iter().all(|class| simulation.has_same_routes(class)),
        "the events leave equivalent prefixes in different stable states, which cannot be analyzed"
    );
    Ok(routes)
}

/// Runs the phases up to the first that does not converge.
pub(super) fn run_phases(
    Inputs { model, events, base, assertions, overrides, needs_loads }: Inputs,
    options: Options,
    allows_unsafe: bool,
    progress: &Progress,
    on_phase: &dyn Fn(PhaseReport),
) -> anyhow::Result<Outcome> {
    events.validate(model.network(), &[&model.policy().program], |policy| {
        allows_unsafe || metaroute_prover::is_accepted(policy)
    })?;
    reject_dependencies(model.policy(), model.network())?;
    let mut scenario = Scenario::new(model.network().clone(), model.compiled_policy().clone(), 1);
    scenario.allows_unsafe = allows_unsafe;
    let converge_model = |model| Simulation::converge(model, options, progress);
    let needs_analysis = base.is_some() || !assertions.is_empty() || model.network().demands().is_some();
    let (mut phases, mut routes) = (Vec::new(), Vec::new());
    let mut run_phase = |scenario: &Scenario, converge: &dyn Fn() -> Simulation| {
        let (start, simulation) = (Instant::now(), converge());
        let seconds = start.elapsed().as_secs_f64();
        let mut phase = PhaseReport::from_totals(simulation.totals(), scenario.version, seconds, &scenario.network);
        phase.converged = simulation.is_converged();
        phases.push(phase.clone());
        on_phase(phase);
        routes.extend((needs_analysis && simulation.is_converged()).then(|| convert_routes(&simulation)));
        simulation
    };

    let mut simulation = run_phase(&scenario, &|| converge_model(model.clone()));
    for phase in &events.phases {
        if !simulation.is_converged() {
            break;
        }
        let policy = scenario.policy.clone();
        scenario.apply_phase(&events.file, phase)?;
        reject_dependencies(scenario.policy.load_policy(), &scenario.network)?;
        let model = Arc::new(Model::build(scenario.policy.clone(), scenario.network.clone(), None)?);
        simulation = run_phase(&scenario, &|| match Arc::ptr_eq(&scenario.policy, &policy) {
            true => simulation.apply_network(model.clone(), progress),
            false => converge_model(model.clone()),
        });
    }
    let has_timed_out = !simulation.is_converged() && simulation.dispute_wheel().is_none();
    let routes = routes.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let (events, assertions, overrides) = (&events, &assertions, &overrides);
    let mut report = DryRun { model, version: 1, base, events, assertions, overrides, progress, on_phase: &drop }
        .judge_routes(&routes)?;
    phases.iter_mut().zip(report.phases).for_each(|(phase, judged)| phase.traffic = judged.traffic);
    report.warnings.extend(options.timeout.filter(|_| has_timed_out).map(describe_timeout));
    // Only converted routes show discards, branches and the IGP's next hops.
    let model = simulation.model();
    let needs_tables =
        model.may_discard() || model.multipath().is_some() || model.bindings().find_session_overlay().is_some();
    let tables = (needs_tables && simulation.is_converged()).then(|| convert_routes(&simulation)).transpose()?;
    Ok(Outcome {
        report: DryRunReport { phases, refused_rollouts: scenario.refused_rollouts, ..report },
        loads: routes.last().filter(|_| needs_loads && simulation.is_converged()).map(compute_link_loads),
        dispute_wheel: simulation.dispute_wheel().cloned(),
        routes: simulation.is_converged().then(|| FinalRoutes {
            network: scenario.network,
            get_fib_entry: Box::new(move |router, destination| match &tables {
                Some(tables) => tables.get_fib_entry(router, destination),
                None => simulation.get_selection(router, destination).into(),
            }),
        }),
    })
}
