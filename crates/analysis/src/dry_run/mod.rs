//! The dry run: converge, audit and compare with the base, in each state of the network.

mod dead_ends;
mod external;
mod output;
mod validation;

use crate::BaseVersion;
use crate::base_cache::BaseCache;
use crate::comparison::compare_states;
use crate::derivation::{derive_model, derive_simulation, switch_simulation};
use crate::diff::CauseFinder;
use crate::error::{AnalysisError, Result};
use crate::gate::list_new_unknown_names;
use crate::replay::PathEvaluator;
use crate::scenario::PolicyVersion;
use crate::slice::{list_base_destinations, list_destinations_in};
use crate::{Assertions, Base, DryRunReport, Overrides, PhaseReport, Scenario, Slice, SliceSet};
use dead_ends::DeadEndCounts;
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Selection, Simulation, Totals};
use metaroute_network::{DestinationId, EventScript, Network};
use metaroute_policy::{poll_cancellation, time_stage};
pub(crate) use output::DryRunOutput;
pub use output::InventoryComparison;
use output::{PhaseOutput, StateOutput};
use rayon::prelude::*;
use std::{sync::Arc, time::Instant};
pub use validation::validate_new_assertions;

/// The compiled inputs of a dry run. The prover must have accepted both policies.
pub struct DryRun<'a> {
    pub model: Arc<Model>,
    pub version: u64,
    pub base: Option<BaseVersion>,
    pub events: &'a EventScript,
    pub assertions: &'a Assertions,
    pub overrides: &'a Overrides,
    pub progress: &'a Progress,
    /// Called as each phase ends.
    pub on_phase: &'a dyn Fn(PhaseReport),
}

impl DryRun<'_> {
    /// Runs on all destinations. Returns the report and the final routes.
    pub fn run(self) -> Result<(DryRunReport, Simulation)> {
        let network = self.model.network();
        self.validate_assertions()?;
        let destinations = network.list_destinations().collect();
        let bases = BaseCache::default();
        bases.models.insert_model(&self.model);
        let (output, simulation, _) = self.run_slices((&Slice::WHOLE.into(), destinations), &bases, false)?;
        Ok((self.finish_output(output)?, simulation))
    }

    fn finish_output(&self, mut output: DryRunOutput) -> Result<DryRunReport> {
        if let Some(BaseVersion { policy, network }) = &self.base {
            output.explain_changes(|| {
                let changed = PathEvaluator::new(&self.model);
                Ok(CauseFinder::new(
                    [
                        PathEvaluator::bind(policy.load_policy().clone(), network, Some(&changed))?.into(),
                        changed.into(),
                    ],
                    self.events,
                ))
            })?;
        }
        Ok(output.finish(self.assertions, self.model.network()))
    }

    /// Returns the report of [`Self::run`], and keeps the routes only if a diff, an event, an assertion or a demand needs them.
    pub fn compute_report(self) -> Result<DryRunReport> {
        if self.base.is_some() || !self.events.phases.is_empty() || self.needs_paths() {
            return Ok(self.run()?.0);
        }
        let network = self.model.network();
        let mut run = SliceRun::new(&self, Slice::WHOLE.into(), network.list_destinations().collect());
        let totals = Simulation::compute_totals(&self.model, &run.destinations, self.progress);
        run.record_phase(totals, self.version, run.start, network)?;
        Ok(run.output.finish(self.assertions, network))
    }

    /// Runs on `destinations`, which are those of `slices`, and on their share of those that events add. Also returns the
    /// final routes, and those without the events in force if there are any and the run does not skip them.
    pub(crate) fn run_slices(
        &self,
        (slices, destinations): (&SliceSet, Vec<DestinationId>),
        bases: &BaseCache,
        skips_inventory: bool,
    ) -> Result<(DryRunOutput, Simulation, Option<Simulation>)> {
        let network = self.model.network();
        self.events
            .validate(network, &[self.model.declarations()], metaroute_prover::is_accepted)
            .map_err(AnalysisError::from_input)?;
        let mut run = SliceRun::new(self, slices.clone(), destinations);
        let load_base = |base| bases.load_base(base, network, slices, &run.destinations, self.progress);
        let base = time_stage("worker: converge the base", || self.base.as_ref().map(load_base)).transpose()?;

        let (start, previous) = (Instant::now(), base.as_ref().map(|base| &base.simulation));
        let (simulation, totals) = time_stage("worker: converge the change", || {
            let sibling = bases.find_proposal(&self.model, slices);
            switch_simulation(previous, sibling.as_ref(), self.model.clone(), &run.destinations, self.progress)
        });
        run.record_phase(totals, self.version, start, network)?;
        time_stage("worker: compare", || run.compare_state(Some(0), base.as_ref(), &simulation, [0; 2]))?;
        let mut without_events = None;
        if let Some(base) = &base {
            let stage = "worker: compare without events";
            let inventory = time_stage(stage, || run.load_inventory_state(base, bases))?;
            let with_events = [base.simulation.model().clone(), self.model.clone()];
            let models = inventory.as_ref().map(|(base, model)| [base.simulation.model().clone(), model.clone()]);
            run.output.unknown_names = list_new_unknown_names(&with_events, models.as_ref());
            if let Some((base, model)) = inventory.filter(|_| !skips_inventory) {
                without_events = Some(time_stage(stage, || run.compare_inventories(&base, model, &simulation, bases))?);
            }
        }

        let simulation = run.run_phases(base, simulation, bases)?;
        run.output.shift_clock(-run.start.elapsed().as_secs_f64());
        Ok((run.output, simulation, without_events))
    }

    /// Checks the assertions and sums the traffic on the routes of `base`, which has the model of this run.
    pub(crate) fn audit_base(&self, slices: &SliceSet, base: &Base) -> Result<DryRunOutput> {
        let mut run = SliceRun::new(self, slices.clone(), Vec::new());
        let totals = Totals { route_change_count: 0, ..base.simulation.totals().clone() };
        run.record_phase(totals, self.version, run.start, self.model.network())?;
        run.compare_state(Some(0), None, &base.simulation, [0; 2])?;
        Ok(run.output)
    }

    fn validate_assertions(&self) -> Result<()> {
        let base = self.base.as_ref().map(|base| (&base.network, base.policy.sources()));
        validate_new_assertions(
            self.assertions,
            (self.model.network(), self.model.compiled_policy().sources()),
            base,
            self.events,
        )
    }

    fn needs_paths(&self) -> bool {
        !self.assertions.is_empty()
            || self.model.network().demands().is_some()
            || self.model.bindings().find_session_overlay().is_some()
    }

    fn list_warnings(&self) -> Vec<String> {
        (self.model.compiled_policy().format_warnings(self.model.bindings().warnings()).into_iter())
            .chain(self.model.network().list_file_warnings())
            .chain(self.model.network().list_session_warnings(self.model.bindings()))
            .chain(self.assertions.list_missing_base_warnings().filter(|_| self.base.is_none()))
            .collect()
    }
}

/// One slice of a dry run in progress.
struct SliceRun<'a> {
    inputs: &'a DryRun<'a>,
    slices: SliceSet,
    destinations: Vec<DestinationId>,
    start: Instant,
    output: DryRunOutput,
    /// Those that a `canary` has mixed in the current phase.
    versions: Vec<PolicyVersion>,
}

impl<'a> SliceRun<'a> {
    fn new(inputs: &'a DryRun<'a>, slices: SliceSet, destinations: Vec<DestinationId>) -> Self {
        // All slices would have the same ones, and a position needs the sources.
        let input_warnings = if slices.owns_item(0) { inputs.list_warnings() } else { Vec::new() };
        let mut output = DryRunOutput { input_warnings, ..DryRunOutput::default() };
        if inputs.base.is_some() {
            output.refused_rollouts = validation::list_unjudged_rollouts(inputs.events, inputs.model.network());
        }
        Self { versions: Vec::new(), inputs, slices, destinations, start: Instant::now(), output }
    }

    /// Returns `base` and the model of the change with no events, unless none is in force or the change then does not fit.
    fn load_inventory_state(&mut self, base: &Base, bases: &BaseCache) -> Result<Option<(Base, Arc<Model>)>> {
        let (models, progress) = ([base.simulation.model(), &self.inputs.model], self.inputs.progress);
        if !models.iter().any(|model| model.network().has_events_in_force()) {
            return Ok(None);
        }
        let network = models[1].network().without_events();
        let base = bases.load_inventory_base(models[0], &network, (&self.slices, &self.destinations), progress)?;
        self.output.warnings.extend(base.simulation.model().network().list_events_in_force().first().map(|event| {
            format!(
                "the base policy does not fit the inventory alone, so it keeps events such as `{event}` in every state"
            )
        }));
        let model = bases.models.load_model(models[1].compiled_policy(), &network, Some(base.simulation.model()));
        Ok(self.record_error(None, "the policy does not fit", model)?.map(|model| (base, model)))
    }

    /// Compares the results of [`Self::load_inventory_state`], and returns the routes of `model`. `changed` has those with events.
    fn compare_inventories(
        &mut self,
        base: &Base,
        model: Arc<Model>,
        changed: &Simulation,
        bases: &BaseCache,
    ) -> Result<Simulation> {
        let (destinations, progress) =
            (list_destinations_in(model.network(), &self.destinations), self.inputs.progress);
        let proposal = bases.find_proposal(&model, &self.slices);
        let sibling = proposal.as_ref().unwrap_or(changed);
        let (simulation, totals) =
            switch_simulation(Some(&base.simulation), Some(sibling), model, &destinations, progress);
        self.compare_state(None, Some(base), &simulation, [0; 2])?;
        if let Some(violation) = totals.violations.first() {
            self.output.errors.insert(None, format!("the audit found a violation: {}", violation.kind));
        }
        Ok(simulation)
    }

    /// Applies each phase of the events to the change and to the base. Returns the final routes of the change.
    fn run_phases(&mut self, base: Option<Base>, mut simulation: Simulation, bases: &BaseCache) -> Result<Simulation> {
        let DryRun { events, progress, version, .. } = *self.inputs;
        let create_scenario =
            |model: &Model| Scenario::new(model.network().clone(), model.compiled_policy().clone(), version);
        let mut scenario = create_scenario(simulation.model());
        let initial = base.as_ref().map(|base| [base.simulation.clone(), simulation.clone()]);
        let mut judged_policy = scenario.policy.clone();
        let mut base = base.map(|base| (create_scenario(base.simulation.model()), base));
        for (index, phase) in (1..).zip(&events.phases) {
            let old_network = scenario.network.clone();
            scenario.apply_phase(&events.file, phase)?;
            self.versions.clone_from(&scenario.versions);
            let added =
                (old_network.destination_count()..scenario.network.destination_count()).map(DestinationId::from_index);
            self.destinations.extend(added.filter(|&destination| self.slices.owns_item(destination.0)));

            let start = Instant::now();
            let totals;
            let model = derive_model(simulation.model(), &scenario.policy, &scenario.network)?;
            (simulation, totals) = derive_simulation(Some(&simulation), model, &self.destinations, progress);
            self.record_phase(totals, scenario.version, start, &scenario.network)?;

            if let Some((mut base_scenario, old_base)) = base.take() {
                let has_same_network = base_scenario.network.shares_state_with(&old_network);
                self.output.warnings.extend(base_scenario.apply_phase_to_base(&events.file, phase));
                // A base that is derived from the change shares every table that the edit does not affect.
                let mut previous = &old_base.simulation;
                if has_same_network {
                    (base_scenario.network, previous) = (scenario.network.clone(), &simulation);
                }
                let new_base = self.derive_base(previous, &base_scenario, &scenario.network);
                let new_base = self.record_error(Some(index), "the base policy does not fit", new_base)?;
                base = new_base.map(|new_base| (base_scenario, old_base.derive(new_base)));
            }
            if let Some((_, base)) = base.as_ref().filter(|_| !Arc::ptr_eq(&judged_policy, &scenario.policy)) {
                judged_policy = scenario.policy.clone();
                let names =
                    list_new_unknown_names(&[base.simulation.model().clone(), simulation.model().clone()], None);
                self.output.unknown_names = self.output.unknown_names.drain(..).merge(names).dedup().collect();
                self.judge_rollout_without_events(index, simulation.model(), bases)?;
            }
            let base = base.as_ref().map(|(_, base)| base);
            let lost_counts = initial.as_ref().zip(base).map_or([0; 2], |([initial_base, initial], base)| {
                [count_lost_routes(initial_base, &base.simulation), count_lost_routes(initial, &simulation)]
            });
            self.compare_state(Some(index), base, &simulation, lost_counts)?;
        }
        self.output.refused_rollouts.extend(scenario.refused_rollouts);
        Ok(simulation)
    }

    /// Compares the policy of `model`, which `phase` deploys, with the base after the events of `model` end.
    fn judge_rollout_without_events(&mut self, phase: u32, model: &Arc<Model>, bases: &BaseCache) -> Result<()> {
        let Some(base) = self.inputs.base.as_ref().filter(|_| model.network().has_events_in_force()) else {
            return Ok(());
        };
        let network = model.network().without_events();
        let model = derive_model(model, model.compiled_policy(), &network);
        let Some(model) = self.record_error(Some(phase), "the policy does not fit without events", model)? else {
            return Ok(());
        };
        let base = Some(BaseVersion {
            network: base.network.retain_required_events(base.policy.declarations()),
            ..base.clone()
        });
        let run = DryRun { model, base, events: &EventScript::default(), on_phase: &|_| (), ..*self.inputs };
        let (mut output, ..) =
            run.run_slices((&self.slices, list_destinations_in(&network, &self.destinations)), bases, false)?;
        let mut comparison = output.states.remove(&Some(0)).expect("a run with a base compares phase 0").comparison;
        comparison.discard_diff_details();
        self.output.rollouts.push((phase, comparison));
        Ok(())
    }

    fn derive_base(&self, previous: &Simulation, scenario: &Scenario, changed_network: &Network) -> Result<Simulation> {
        let model = derive_model(previous.model(), &scenario.policy, &scenario.network)?;
        let destinations =
            list_base_destinations(&scenario.network, changed_network, &self.destinations, self.slices.clone());
        Ok(derive_simulation(Some(previous), model, &destinations, self.inputs.progress).0)
    }

    fn record_phase(&mut self, totals: Totals, version: u64, start: Instant, network: &Network) -> Result<()> {
        let [start, end] = [start, Instant::now()].map(|time| (time - self.start).as_secs_f64());
        poll_cancellation();
        (self.inputs.on_phase)(PhaseReport::from_totals(&totals, version, end - start, network));
        self.output.phases.push(PhaseOutput {
            version,
            intervals: vec![[start, end]],
            totals,
            dead_ends: Default::default(),
        });
        Ok(())
    }

    /// `phase` is `None` for the inventory with no events.
    fn compare_state(
        &mut self,
        phase: Option<u32>,
        base: Option<&Base>,
        changed: &Simulation,
        [base_phase_lost_count, phase_lost_count]: [u64; 2],
    ) -> Result<()> {
        let DryRun { assertions, overrides, progress, .. } = *self.inputs;
        poll_cancellation();
        if let Some(output) = phase.and_then(|index| self.output.phases.get_mut(index as usize)) {
            output.dead_ends = DeadEndCounts::new(changed, progress);
        }
        // A base that is missing from a later phase has already caused a refusal.
        if base.is_none() && (!self.inputs.needs_paths() || self.inputs.base.is_some()) {
            return Ok(());
        }
        let mut comparison = compare_states((base, changed), (assertions, overrides), phase == Some(0), progress)?;

        if phase != Some(0) {
            comparison.discard_diff_details();
        }
        let claims = match self.slices.owns_item(0) {
            true => {
                assertions.check_claims(changed.model(), &self.versions, base.map(|base| &**base.simulation.model()))
            }
            false => Vec::new(),
        };
        self.output.states.insert(phase, StateOutput { comparison, phase_lost_count, base_phase_lost_count, claims });
        Ok(())
    }

    /// Records an input error as the reason why the state of `phase` cannot be compared.
    fn record_error<T>(&mut self, phase: Option<u32>, context: &str, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(AnalysisError::Input(message)) => {
                self.output.errors.entry(phase).or_insert(format!("{context}: {message}"));
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// Counts the routes of `initial` that live routers lack in `current`, which is the same inventory after events.
fn count_lost_routes(initial: &Simulation, current: &Simulation) -> u64 {
    let destinations = initial.classes().iter().flatten();
    let pairs = destinations.filter_map(|&id| initial.get_class(id).zip(current.get_class(id))).counts();
    let count_pair = |((old_class, class), destination_count)| {
        let mut router_count = 0;
        initial.get_table(old_class).for_each_difference(current.get_table(class), |router, _, new| {
            router_count += u64::from(new == Selection::Prohibited && current.model().network().is_router_live(router));
        });
        router_count * destination_count as u64
    };
    pairs.into_par_iter().map(count_pair).sum()
}
