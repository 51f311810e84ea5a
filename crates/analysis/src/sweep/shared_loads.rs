//! The loads of the destinations that a comparison does not judge: removed ones, and those that a change of the policy
//! cannot affect.
//!
//! Whether a link is overloaded depends on them too, and finding them takes a sweep of all destinations. Verdicts therefore
//! keep the loads of their base under each failure, and correct them for a later base.

use super::batch::Sweep;
use super::groups::{list_destinations, retain_affected_destinations};
use super::loads::LoadChange;
use super::members::list_removed_destinations;
use super::output::SweepOutput;
use super::plan::Plan;
use super::side::{BASE, CHANGE, Version};
use crate::cache::lock_computation;
use crate::derivation::derive_simulation;
use crate::error::Result;
use crate::{Slice, SliceSet, SweepQuery};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_engine::Simulation;
use metaroute_network::{ArcId, DestinationId};
use metaroute_selector::ColumnTypes;
use quick_cache::sync::Cache;
use std::sync::Arc;

/// Each slice of a verdict repeats the sweep of all affected destinations, if they are at most this many.
const MAX_PROBED_DESTINATION_COUNT: usize = 1024;
/// A worker's own slice, and those of a failed worker.
const CACHED_SLICE_COUNT: usize = 3;

/// The failures that one slice of the destinations tries.
#[derive(Clone, Copy)]
pub(crate) enum FailureScope<'a> {
    Slice(Slice),
    /// All of them, for a verdict on these slices of the destinations.
    Verdict(&'a SliceSet, &'a LoadCache),
}

pub(crate) struct LoadCache(Cache<SliceSet, CachedLoads>);

/// The loads of all destinations of `simulation` under the failures of `query`.
#[derive(Clone)]
struct CachedLoads {
    query: SweepQuery,
    /// They decide which routers fail as one region.
    column_types: ColumnTypes,
    simulation: Simulation,
    loads: Arc<SweptLoads>,
}

impl LoadCache {
    pub(crate) fn new() -> Self {
        Self(Cache::new(CACHED_SLICE_COUNT))
    }

    pub(crate) fn clear(&self) {
        self.0.clear();
    }
}

/// The loads of some destinations on one side. The key is the index of a failure, or `None` for the intact network.
#[derive(Clone, Default)]
struct SweptLoads(HashMap<Option<usize>, LoadChange>);

impl SweptLoads {
    /// Adds the loads of each side of `output`, times its factor.
    fn add_output(mut self, output: &SweepOutput, factors: &[(usize, i64)]) -> Self {
        for &(side, factor) in factors {
            let intact = output.loads[side].iter().map(|intact| (None, &intact.loads));
            let failures = output.failures.iter().map(|(&index, failure)| (Some(index), &failure.loads[side]));
            for (key, loads) in intact.chain(failures).filter(|&(_, loads)| *loads != LoadChange::default()) {
                self.0.entry(key).or_default().merge(loads.scale_rates(factor));
            }
        }
        self
    }
}

/// Where the two versions differ, for the destinations of all slices. Nothing else is reported.
#[derive(Default)]
struct Difference {
    /// The arcs whose load differs with no failure. Any failure can move other traffic onto them.
    intact_arcs: Vec<ArcId>,
    /// Each failure whose effect differs, with the arcs whose load it changes differently.
    failures: HashMap<usize, Vec<ArcId>>,
}

/// The failures at `indexes` in a comparison.
#[derive(Clone, Copy)]
pub(super) struct LoadSweep<'a> {
    pub(super) plan: &'a Plan<'a>,
    pub(super) versions: &'a [Version<'a>],
    pub(super) indexes: &'a [usize],
}

impl LoadSweep<'_> {
    /// Adds to the base's side of `output` the loads of the destinations that the change removes.
    pub(super) fn add_removed_loads(self, output: &mut SweepOutput) -> Result<()> {
        let (demands, mut destinations) = (self.plan.demands[BASE].clone(), list_removed_destinations(self.versions));
        destinations.retain(|&id| demands.list_demands(id.index()).next().is_some());
        if destinations.is_empty() {
            return Ok(());
        }
        // The base is the only side of this sweep.
        let plan = Plan { failures: vec![self.plan.failures[BASE].clone()], demands: vec![demands], ..*self.plan };
        let mut removed = Sweep::new(&plan, &self.versions[BASE..], &destinations, true).run(self.indexes)?;
        removed.loads.swap(CHANGE, BASE);
        removed.failures.values_mut().for_each(|failure| failure.loads.swap(CHANGE, BASE));
        output.merge(removed);
        Ok(())
    }

    /// Adds the loads of the other destinations to both sides of `output`, which has those of the `affected` ones.
    /// Both sides must have the same network.
    pub(super) fn add_shared_loads(
        self,
        output: &mut SweepOutput,
        affected: &[DestinationId],
        (query, scope): (&SweepQuery, FailureScope),
    ) -> Result<()> {
        let own = SweptLoads::default().add_output(output, &[(BASE, 1)]);
        let compute_total = |indexes: &[usize]| {
            let (affected, mut others) = (HashSet::from_iter(affected), list_destinations(self.versions));
            others.retain(|id| !affected.contains(id));
            LoadSweep { versions: &self.versions[..=CHANGE], indexes, ..self }.add_loads(
                own.clone().into(),
                others,
                &[(CHANGE, 1)],
            )
        };
        let FailureScope::Verdict(slice, cache) = scope else {
            return compute_total(self.indexes).map(|total| add_remainder(output, [&total, &own], None));
        };
        let difference = self.find_difference()?;
        let indexes = difference.as_ref().filter(|difference| difference.intact_arcs.is_empty());
        let indexes = indexes.map(|difference| difference.failures.keys().copied().sorted_unstable().collect_vec());
        let (base, column_types) = (self.versions[BASE].0, &self.versions[CHANGE].1.checks.column_types);
        let find_cached = || {
            let has_same_network =
                |cached: &CachedLoads| cached.simulation.model().network().shares_state_with(base.model().network());
            cache.0.get(slice).filter(|cached| {
                cached.query == *query && cached.column_types == *column_types && has_same_network(cached)
            })
        };
        let total = match indexes.filter(|indexes| indexes.is_empty() || find_cached().is_none()) {
            Some(indexes) => compute_total(&indexes)?,
            None => {
                let _lock = lock_computation((std::ptr::from_ref(cache), slice));
                let loads =
                    find_cached().map_or_else(|| compute_total(self.indexes), |cached| self.correct_loads(cached))?;
                cache.0.insert(
                    slice.clone(),
                    CachedLoads {
                        query: query.clone(),
                        column_types: column_types.clone(),
                        simulation: base.clone(),
                        loads: loads.clone(),
                    },
                );
                loads
            }
        };
        add_remainder(output, [&total, &own], difference.as_ref());
        Ok(())
    }

    /// Returns the loads of the base, given those of another policy.
    fn correct_loads(self, cached: CachedLoads) -> Result<Arc<SweptLoads>> {
        let versions = &[self.versions[BASE], (&cached.simulation, self.versions[BASE].1)];
        let mut destinations = list_destinations(versions);
        retain_affected_destinations(versions, &mut destinations);
        LoadSweep { versions, ..self }.add_loads(cached.loads, destinations, &[(CHANGE, 1), (BASE, -1)])
    }

    /// Sweeps those of `destinations` that have demands, and adds the result to `loads`.
    fn add_loads(
        self,
        loads: Arc<SweptLoads>,
        mut destinations: Vec<DestinationId>,
        factors: &[(usize, i64)],
    ) -> Result<Arc<SweptLoads>> {
        destinations.retain(|&id| self.plan.demands[CHANGE].list_demands(id.index()).next().is_some());
        if destinations.is_empty() || self.indexes.is_empty() {
            return Ok(loads);
        }
        let output = Sweep::new(self.plan, self.versions, &destinations, true).run(self.indexes)?;
        Ok(Arc::unwrap_or_clone(loads).add_output(&output, factors).into())
    }

    /// Returns `None` if that is expensive.
    fn find_difference(self) -> Result<Option<Difference>> {
        let mut destinations = self.versions[CHANGE].0.model().network().list_destinations().collect();
        retain_affected_destinations(self.versions, &mut destinations);
        if destinations.is_empty() || destinations.len() > MAX_PROBED_DESTINATION_COUNT {
            return Ok(destinations.is_empty().then(Difference::default));
        }
        let derive_version = |&(simulation, _): &Version| {
            derive_simulation(Some(simulation), simulation.model().clone(), &destinations, self.plan.progress).0
        };
        let simulations = self.versions.iter().map(derive_version).collect_vec();
        let versions = simulations.iter().zip(self.versions.iter().map(|&(_, index)| index)).collect_vec();
        let output = Sweep::new(self.plan, &versions, &destinations, false).run(self.indexes)?;
        let loads = SweptLoads::default().add_output(&output, &[(CHANGE, 1), (BASE, -1)]);
        let list_arcs =
            |key| loads.0.get(&key).into_iter().flat_map(|loads| &loads.rates).map(|&(arc, _)| arc).collect();
        let failures = output.failures.iter().filter(|(_, failure)| failure.has_difference());
        let failures = failures.map(|(&index, _)| (index, list_arcs(Some(index)))).collect();
        Ok(Some(Difference { intact_arcs: list_arcs(None), failures }))
    }
}

/// Adds `total` less `own` to both sides of `output`. With a `difference`, a failure gets only the arcs that matter.
fn add_remainder(output: &mut SweepOutput, [total, own]: [&SweptLoads; 2], difference: Option<&Difference>) {
    let no_loads = LoadChange::default();
    for key in total.0.keys().chain(own.0.keys().filter(|key| !total.0.contains_key(key))) {
        let select_loads = |loads: &SweptLoads| {
            let loads = loads.0.get(key).unwrap_or(&no_loads);
            let Some((index, difference)) = key.zip(difference) else { return loads.clone() };
            let arcs = difference.intact_arcs.iter().merge(difference.failures.get(&index).into_iter().flatten());
            loads.select_arcs(arcs.copied().dedup())
        };
        let mut remainder = select_loads(total);
        remainder.merge(select_loads(own).scale_rates(-1));
        match key {
            _ if remainder == no_loads => {}
            None => output.loads.iter_mut().flatten().for_each(|intact| intact.loads.merge(remainder.clone())),
            Some(index) => output.failures.entry(*index).or_default().shared_loads = remainder,
        }
    }
}
