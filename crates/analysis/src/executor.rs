//! Runs slices of jobs, and caches what jobs have in common.

use crate::cache::Cache;
use crate::dry_run::build_model;
use crate::error::{AnalysisError, Result, check_cancellation};
use crate::explain::explain_route;
use crate::job::TaskOutput;
use crate::selector::list_destinations_within;
use crate::slice::{SliceLayout, count_dry_run_slices, list_base_destinations};
use crate::sweep::{split_sweep_slice, sweep_slice};
use crate::{Base, DiffRows, DryRun, Job, JobOutput, Slice, Task};
use ipnet::IpNet;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{Policy, Sources, compile};
use std::sync::Arc;

/// The number of compiled policies, of models and of slice layouts that are kept.
const CACHE_ENTRY_COUNT: usize = 4;
/// The size of the cached base tables beyond which only the two most recently used slices are kept.
const BASE_CACHE_BYTES: usize = 128 << 20;

/// A network with its identity.
#[derive(Clone, Debug)]
pub struct NetworkState {
    /// The key of cached results. It must differ whenever `network` differs.
    pub epoch: u64,
    pub network: Network,
}

/// Runs jobs on the current rayon pool. Several calls may run at once.
pub struct Executor {
    policies: Cache<Arc<Sources>, Arc<Policy>>,
    models: Cache<(u64, Arc<Sources>), Arc<Model>>,
    /// By epoch and prefix filter.
    layouts: Cache<(u64, Vec<IpNet>), Arc<SliceLayout>>,
    /// The last base simulation of each slice, with its epoch.
    bases: Cache<Slice, (u64, Base)>,
}

impl Default for Executor {
    fn default() -> Self {
        Self::new()
    }
}

impl Executor {
    pub fn new() -> Self {
        Self {
            policies: Cache::new(CACHE_ENTRY_COUNT, |_| 1),
            models: Cache::new(CACHE_ENTRY_COUNT, |_| 1),
            layouts: Cache::new(CACHE_ENTRY_COUNT, |_| 1),
            bases: Cache::new(BASE_CACHE_BYTES, |(_, base)| {
                base.simulation.classes().len() * base.simulation.model().network().router_count()
            }),
        }
    }

    /// Runs one of the slices that [`Job::plan_slices`] returned.
    pub fn run_slice(&self, state: &NetworkState, job: &Job, slice: Slice, progress: &Progress) -> Result<JobOutput> {
        check_cancellation(progress)?;
        if slice.index >= slice.count {
            return Err(AnalysisError::Internal(format!("{slice:?} is out of range")));
        }
        let model = self.load_model(state, &job.policy)?;
        let output = match &job.task {
            Task::DryRun { version, base, events, assertions } => {
                let destinations = self.list_destinations(state, &[], slice)?;
                let base = base
                    .as_ref()
                    .map(|base| self.load_base(state, base, slice, &destinations, progress))
                    .transpose()?;
                let dry_run = DryRun { model, version: *version, base, events, assertions, progress, on_phase: &drop };
                TaskOutput::DryRun(dry_run.run_slice(slice, destinations)?.0)
            }
            Task::Explain(query) => TaskOutput::Explain(explain_route(&model, query, progress)?),
            Task::Sweep { query, assertions } => {
                if slice.index == 0 {
                    assertions.validate(&state.network)?;
                }
                let (destination_slice, failure_slice) = split_sweep_slice(&state.network, slice);
                let destinations = self.list_destinations(state, &[], destination_slice)?;
                let simulation = Simulation::converge(model, &destinations, progress);
                TaskOutput::Sweep(sweep_slice(&simulation, failure_slice, query, assertions)?)
            }
            Task::FullDiff { base, filter } => {
                let destinations = self.list_destinations(state, &filter.prefixes, slice)?;
                let base_model = self.load_model(state, base)?;
                let destinations = base_model.list_affected_destinations(&model, &destinations);
                let base = Simulation::converge(base_model, &destinations, progress);
                TaskOutput::FullDiff(DiffRows::new(&base, &base.apply_policy(model, progress), &destinations, filter)?)
            }
        };
        Ok(JobOutput(Box::new(output)))
    }

    /// Runs a slice of the dry run of a network update, whose base policy runs on `base_network`.
    pub fn run_network_update(
        &self,
        state: &NetworkState,
        base_network: &Network,
        job: &Job,
        slice: Slice,
        progress: &Progress,
    ) -> Result<JobOutput> {
        let (version, base, events, assertions) = match &job.task {
            Task::DryRun { version, base: Some(base), events, assertions } if events.phases.is_empty() => {
                (*version, base, events, assertions)
            }
            _ => return Err(AnalysisError::Internal("a network update is a dry run with a base and no events".into())),
        };
        let (model, destinations) = (self.load_model(state, &job.policy)?, self.list_destinations(state, &[], slice)?);
        let base_model = build_model(self.load_policy(base)?, base_network)?;
        let base_destinations = list_base_destinations(base_network, &state.network, &destinations, slice);
        let base = Some(Base::new(Simulation::converge(base_model, &base_destinations, progress)));
        let dry_run = DryRun { model, version, base, events, assertions, progress, on_phase: &drop };
        let (output, _) = dry_run.run_slice(slice, destinations)?;
        Ok(JobOutput(Box::new(TaskOutput::DryRun(output))))
    }

    /// Converges `policy` ahead of the dry runs that have it as their base, on worker `slice.index` of `slice.count`.
    pub fn warm_cache(
        &self,
        state: &NetworkState,
        policy: &Arc<Sources>,
        slice: Slice,
        progress: &Progress,
    ) -> Result<()> {
        check_cancellation(progress)?;
        let slice = Slice { count: count_dry_run_slices(&state.network, slice.count) as u32, ..slice };
        if slice.index >= slice.count {
            return Ok(());
        }
        self.load_base(state, policy, slice, &self.list_destinations(state, &[], slice)?, progress).map(drop)
    }

    fn load_model(&self, state: &NetworkState, sources: &Arc<Sources>) -> Result<Arc<Model>> {
        self.models
            .get_or_compute((state.epoch, sources.clone()), || build_model(self.load_policy(sources)?, &state.network))
    }

    fn load_policy(&self, sources: &Arc<Sources>) -> Result<Arc<Policy>> {
        self.policies
            .get_or_compute(sources.clone(), || compile(sources).map(Arc::new).map_err(AnalysisError::from_input))
    }

    /// Returns `slice` of the destinations that `blocks` cover, or of all destinations if `blocks` is empty.
    fn list_destinations(&self, state: &NetworkState, blocks: &[IpNet], slice: Slice) -> Result<Vec<DestinationId>> {
        let layout = self.layouts.get_or_compute((state.epoch, blocks.to_vec()), || {
            Ok(Arc::new(SliceLayout::new(&state.network, list_destinations_within(&state.network, blocks))))
        })?;
        Ok(layout.list_destinations(slice))
    }

    /// Returns the converged base of `slice`, continuing from the cached one if only the policy or the epoch differs.
    fn load_base(
        &self,
        state: &NetworkState,
        sources: &Arc<Sources>,
        slice: Slice,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Base> {
        let has_same_policy = |base: &Base| base.simulation.model().policy().sources == **sources;
        let simulation = match self.bases.get(&slice) {
            Some((epoch, base)) if epoch == state.epoch && has_same_policy(&base) => return Ok(base),
            Some((epoch, base)) if epoch == state.epoch => {
                base.simulation.apply_policy(self.load_model(state, sources)?, progress)
            }
            Some((_, base)) if has_same_policy(&base) => {
                let model = build_model(base.simulation.model().policy().clone(), &state.network)?;
                base.simulation.apply_network(model, destinations, progress)
            }
            _ => Simulation::converge(self.load_model(state, sources)?, destinations, progress),
        };
        let base = Base::new(simulation);
        self.bases.insert(slice, (state.epoch, base.clone()));
        Ok(base)
    }
}
