//! Runs slices of jobs, and caches what jobs have in common.

use crate::base_cache::{BaseCache, MAX_SHARE_BASE_COUNT};
use crate::cache::get_or_compute;
use crate::derivation::derive_simulation;
use crate::dry_run::DryRunOutput;
use crate::error::{AnalysisError, Result};
use crate::explain::explain_route;
use crate::failures::needs_search;
use crate::job::TaskOutput;
use crate::recheck::Rechecker;
use crate::slice::{InventoryLayout, SliceLayout, list_base_destinations};
use crate::sweep::{FailureScope, LoadCache, SweepOutput, WorstPairs, search_slice, split_sweep_slice, sweep_slice};
use crate::{
    Assertions, Base, BaseVersion, DiffRows, DryRun, Job, JobOutput, ModelCache, RecheckScope, Retention, Slice,
    SliceSet, SweepQuery, Task, compare_simulations,
};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{Sources, ir::CompiledPolicy, poll_cancellation, time_stage};
use metaroute_selector::{RouterTable, list_destinations_within};
use quick_cache::sync::Cache;
use std::sync::Arc;

/// The number of slice layouts that are kept.
const CACHED_LAYOUT_COUNT: usize = 4;

/// A network with its identity.
#[derive(Clone, Debug)]
pub struct NetworkState {
    /// The key of cached results. It must differ whenever `network` differs.
    pub epoch: u64,
    pub network: Network,
}

/// Runs jobs on the current rayon pool. Several calls may run at once.
pub struct Executor {
    /// For sweeps and full diffs, by epoch and prefix filter.
    layouts: Cache<(u64, Vec<IpNet>), Arc<SliceLayout>>,
    inventory_layout: InventoryLayout,
    bases: BaseCache,
    rechecker: Rechecker,
    swept_loads: LoadCache,
}

impl Default for Executor {
    fn default() -> Self {
        Self::new()
    }
}

impl Executor {
    pub fn new() -> Self {
        Self {
            layouts: Cache::new(CACHED_LAYOUT_COUNT),
            inventory_layout: InventoryLayout::default(),
            bases: BaseCache::default(),
            rechecker: Rechecker::default(),
            swept_loads: LoadCache::new(),
        }
    }

    /// A job takes its policies from there if they are in memory, and otherwise compiles them.
    pub fn models(&self) -> &ModelCache {
        &self.bases.models
    }

    /// Runs one of the slices that [`Job::plan_slices`] returned.
    pub fn run_slice(&self, state: &NetworkState, job: &Job, slice: Slice, progress: &Progress) -> Result<JobOutput> {
        self.run_slice_against(state, &state.network, job, slice, progress)
    }

    /// As [`Self::run_slice`], but the base policy of a dry run or sweep runs on `base_network`.
    pub fn run_slice_against(
        &self,
        state: &NetworkState,
        base_network: &Network,
        job: &Job,
        slice: Slice,
        progress: &Progress,
    ) -> Result<JobOutput> {
        self.run_slices(state, base_network, job, (&slice.into(), Retention::Shared), progress)
    }

    /// As [`Self::run_slice_against`], for several slices at once. Those of a sweep must run one by one.
    pub fn run_slices(
        &self,
        state: &NetworkState,
        base_network: &Network,
        job: &Job,
        (slices, retention): (&SliceSet, Retention),
        progress: &Progress,
    ) -> Result<JobOutput> {
        poll_cancellation();
        if slices.indexes().last().is_none_or(|&index| index >= slices.total_count()) {
            return Err(AnalysisError::Internal(format!("{slices:?} is out of range")));
        }
        let model = time_stage("worker: specialize for the links", || {
            // After events, the edit then shares the attributes that the model of its base has bound.
            let base = match &job.task {
                Task::DryRun { base: Some(base), .. } if base_network.shares_state_with(&state.network) => Some(base),
                _ => None,
            };
            let base = base.and_then(|base| self.load_model(state, base, None).ok());
            self.load_model(state, &job.policy, base)
        })?;
        let output = match &job.task {
            Task::DryRun { version, base, events, assertions, overrides, sweep, skips_inventory } => {
                // A cached model may hold an older copy of the same network.
                let network =
                    if base_network.shares_state_with(&state.network) { model.network() } else { base_network };
                let base = base.as_ref().map(|base| self.load_policy(base)).transpose()?;
                let base = base.map(|policy| BaseVersion { policy, network: network.clone() });
                let version = *version;
                let dry_run = DryRun { model, version, base, events, assertions, overrides, progress, on_phase: &drop };
                TaskOutput::DryRun(self.run_dry_run(
                    &dry_run,
                    (sweep.as_ref(), *skips_inventory),
                    (slices, retention),
                )?)
            }
            Task::Audit { version, assertions } => {
                let (base, (events, overrides)) = (self.load_base(&model, slices, progress)?, &Default::default());
                let version = *version;
                let run =
                    DryRun { model, version, base: None, events, assertions, overrides, progress, on_phase: &drop };
                TaskOutput::DryRun(run.audit_base(slices, &base)?)
            }
            Task::WarmUp { assertions } => {
                let shares = slices.list_shares();
                let shares = if (2..=MAX_SHARE_BASE_COUNT).contains(&shares.len()) { &shares[..] } else { &[] };
                let parts =
                    [(slices, retention)].into_iter().chain(shares.iter().map(|share| (share, Retention::Shared)));
                // Verdicts have newer events than the running network.
                for part in parts.filter(|(slices, _)| !self.bases.has_later_base(&model, slices)) {
                    self.warm_up_bases(&model, assertions, part, progress)?;
                }
                TaskOutput::Empty
            }
            &Task::Recheck(scope) => TaskOutput::Recheck(self.recheck_slices(&model, (slices, scope), progress)?),
            Task::Explain(query) => TaskOutput::Explain(explain_route(&model, query, progress)?),
            Task::Sweep { query, base, assertions, worst_pairs } => {
                let slice = slices.iter().exactly_one().map_err(|_| {
                    AnalysisError::Internal(format!("a task of a sweep has several slices: {slices:?}"))
                })?;
                let is_searched = worst_pairs.as_ref().and_then(WorstPairs::get_pairs).is_some();
                if !is_searched && !query.compare && needs_search(&RouterTable::new(&model), query)? {
                    let (destinations, search) =
                        (self.list_destinations(state, &[], slices)?, worst_pairs.clone().unwrap_or_default());
                    let output = search_slice(model, (slice, &destinations), (query, &search, assertions), progress)?;
                    return Ok(TaskOutput::PairSearch(output.into()).into());
                }
                let (destination_slice, failure_slice) = split_sweep_slice(&state.network, slice);
                let destinations = self.list_destinations(state, &[], &destination_slice.into())?;
                let simulation = Simulation::converge(model, &destinations, progress);
                let converge_base = |sources| {
                    let base_model = match base_network.shares_state_with(&state.network) {
                        true => self.load_model(state, sources, None)?,
                        false => self.models().load_model(
                            &self.load_policy(sources)?,
                            base_network,
                            Some(simulation.model()),
                        )?,
                    };
                    let destinations =
                        list_base_destinations(base_network, &state.network, &destinations, destination_slice);
                    Ok(Base::new(derive_simulation(Some(&simulation), base_model, &destinations, progress).0))
                };
                let base: Result<_> =
                    base.as_ref().filter(|_| query.compare || assertions.needs_base()).map(converge_base).transpose();
                let base = base?;
                let base_simulation = base.as_ref().map(|base| &base.simulation);
                let output = sweep_slice(
                    &simulation,
                    base_simulation,
                    FailureScope::Slice(failure_slice),
                    (query, worst_pairs.as_ref(), assertions),
                    progress,
                )?;
                let compare =
                    || compare_simulations(base.as_ref(), &simulation, assertions, &Default::default(), progress);
                let mut intact = (failure_slice.index == 0 && !assertions.is_empty()).then(compare).transpose()?;
                intact.iter_mut().for_each(|intact| intact.discard_diff_details());
                TaskOutput::Sweep(output.into(), intact.map(Box::new))
            }
            Task::FullDiff { base, filter } => {
                let destinations = self.list_destinations(state, &filter.prefixes, slices)?;
                let (base, destinations) = self.converge_affected(state, base, &model, &destinations, progress)?;
                TaskOutput::FullDiff(DiffRows::new(
                    &base,
                    &base.apply_model(model, &destinations, progress),
                    &destinations,
                    filter,
                )?)
            }
        };
        Ok(output.into())
    }

    /// Runs a dry run with `slices`, and caches its routes if `retention` asks for that.
    fn run_dry_run(
        &self,
        dry_run: &DryRun,
        (sweep, skips_inventory): (Option<&SweepQuery>, bool),
        (slices, retention): (&SliceSet, Retention),
    ) -> Result<DryRunOutput> {
        let destinations = self.inventory_layout.list_destinations(dry_run.model.network(), slices);
        // The base of a rollout may be an earlier one in the queue, which must not displace the deployed version.
        if let Some(base) = dry_run.base.as_ref().filter(|_| retention != Retention::Proposal) {
            self.bases.accept_proposals(&base.policy);
        }
        let sweep = sweep.map(|query| self.sweep_change(dry_run, query, slices, &destinations)).transpose()?;
        let (mut output, simulation, without_events) =
            dry_run.run_slices((slices, destinations), &self.bases, skips_inventory)?;
        if retention == Retention::Proposal {
            without_events
                .into_iter()
                .chain([simulation])
                .for_each(|routes| self.bases.insert_proposal(slices, routes));
        }
        output.sweep = sweep.map(Box::new);
        Ok(output)
    }

    /// Caches what a dry run reads of `model` as its base, with and without the events in force.
    fn warm_up_bases(
        &self,
        model: &Model,
        assertions: &Assertions,
        (slices, retention): (&SliceSet, Retention),
        progress: &Progress,
    ) -> Result<()> {
        self.load_base(model, slices, progress)?.warm_up(assertions, progress)?;
        if model.network().has_events_in_force() {
            let inventory = model.network().without_events();
            let destinations = self.inventory_layout.list_destinations(&inventory, slices);
            self.bases
                .load_inventory_base(model, &inventory, (slices, &destinations), progress)?
                .warm_up(assertions, progress)?;
        }
        if retention == Retention::Exclusive {
            self.bases.retain_subsets(model, slices);
        }
        Ok(())
    }

    /// Returns the routes of `model`, which is deployed.
    fn load_base(&self, model: &Model, slices: &SliceSet, progress: &Progress) -> Result<Base> {
        let (version, destinations) =
            (BaseVersion::from(model), self.inventory_layout.list_destinations(model.network(), slices));
        self.bases.accept_proposals(model.compiled_policy());
        self.bases.load_base(&version, model.network(), slices, &destinations, progress)
    }

    /// Returns the digest of the base of `slices`, if the cached routes pass the recheck.
    fn recheck_slices(
        &self,
        model: &Model,
        (slices, scope): (&SliceSet, RecheckScope),
        progress: &Progress,
    ) -> Result<u64> {
        let base = self.load_base(model, slices, progress)?.simulation;
        let part = self.rechecker.select_part(scope);
        let part = part.map(|part| self.inventory_layout.list_destinations(model.network(), &part.into()));
        let mismatch =
            self.rechecker.recheck_base(&base, &self.bases.list_simulations(model), part.as_deref(), progress)?;
        let Some(mismatch) = mismatch else { return Ok(base.totals().digest) };
        self.bases.clear();
        self.swept_loads.clear();
        Err(AnalysisError::Mismatch(mismatch))
    }

    /// Compares the failures of `query` in the initial state of `dry_run`.
    fn sweep_change(
        &self,
        dry_run: &DryRun,
        query: &SweepQuery,
        slices: &SliceSet,
        destinations: &[DestinationId],
    ) -> Result<SweepOutput> {
        let DryRun { model, assertions, progress, .. } = dry_run;
        let load_base = |base| self.bases.load_base(base, model.network(), slices, destinations, progress);
        let base = dry_run.base.as_ref().map(load_base).transpose()?.map(|base| base.simulation);
        let (simulation, _) = derive_simulation(base.as_ref(), model.clone(), destinations, progress);
        sweep_slice(
            &simulation,
            base.as_ref(),
            FailureScope::Verdict(slices, &self.swept_loads),
            (&SweepQuery { compare: true, ..query.clone() }, None, assertions),
            progress,
        )
    }

    /// Converges `base` for those of `destinations` that it treats differently from `model`, and returns them too.
    fn converge_affected(
        &self,
        state: &NetworkState,
        base: &Arc<Sources>,
        model: &Model,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<(Simulation, Vec<DestinationId>)> {
        let base_model = self.load_model(state, base, None)?;
        let destinations = base_model.list_affected_destinations(model, destinations);
        Ok((Simulation::converge(base_model, &destinations, progress), destinations))
    }

    /// A cached model of the same policy is a better start than `similar`.
    fn load_model(
        &self,
        state: &NetworkState,
        sources: &Arc<Sources>,
        similar: Option<Arc<Model>>,
    ) -> Result<Arc<Model>> {
        let policy = self.load_policy(sources)?;
        let cached = self.bases.find_model(&policy, &state.network);
        let similar = cached.clone().filter(|model| *model.compiled_policy() == policy).or(similar).or(cached);
        self.models().load_model(&policy, &state.network, similar.as_ref())
    }

    fn load_policy(&self, sources: &Sources) -> Result<Arc<CompiledPolicy>> {
        self.models().load_policy(sources, || None)
    }

    /// Returns `slices` of the destinations that `blocks` cover, or of all destinations if `blocks` is empty.
    fn list_destinations(
        &self,
        state: &NetworkState,
        blocks: &[IpNet],
        slices: &SliceSet,
    ) -> Result<Vec<DestinationId>> {
        let layout = get_or_compute(&self.layouts, (state.epoch, blocks.to_vec()), || {
            Ok(Arc::new(SliceLayout::new(&state.network, list_destinations_within(&state.network, blocks))))
        })?;
        Ok(layout.list_destinations(slices))
    }
}
