//! Keeps converged bases between dry runs.

use crate::cache::lock_computation;
use crate::derivation::{build_model, derive_model, derive_simulation, is_model_of, is_simulation_of};
use crate::error::Result;
use crate::slice::list_base_destinations;
use crate::{Base, BaseVersion, Slice};
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{Policy, Sources, poll_cancellation};
use quick_cache::{Weighter, sync::Cache};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The (class, router) pairs of the cached tables, each of which takes about a byte.
const CAPACITY: u64 = 512 << 20;
/// However large the bases are, both states of a slice and of those of two failed workers fit.
const MAX_WEIGHT: u64 = CAPACITY / 6;

/// The last base of each slice, with and without the events in force.
pub(crate) struct BaseCache {
    bases: Cache<Key, Base, TableWeighter>,
    /// The routes of the last dry run, which are the next base if its change is deployed.
    last_result: Mutex<Option<Simulation>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    slice: Slice,
    has_events: bool,
}

#[derive(Clone)]
struct TableWeighter;

impl Weighter<Key, Base> for TableWeighter {
    fn weight(&self, _: &Key, Base { simulation, .. }: &Base) -> u64 {
        ((simulation.classes().len() * simulation.model().network().router_count()) as u64).clamp(1, MAX_WEIGHT)
    }
}

impl Default for BaseCache {
    fn default() -> Self {
        // An estimate of so few entries gives one shard, so the capacity is not divided.
        Self { bases: Cache::with_weighter(16, CAPACITY, TableWeighter), last_result: Mutex::default() }
    }
}

impl BaseCache {
    /// Returns `version`, converged for a comparison with `destinations` of `changed_network`.
    pub(crate) fn load_base(
        &self,
        BaseVersion { policy, network }: &BaseVersion,
        changed_network: &Network,
        slice: Slice,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Base> {
        let destinations = list_base_destinations(network, changed_network, destinations, slice);
        let is_match = |simulation: &Simulation| is_simulation_of(simulation, policy, network, &destinations);
        let key = Key { slice, has_events: network.has_events_in_force() };
        let find_base = || self.bases.get(&key).filter(|base| is_match(&base.simulation));
        let _lock =
            find_base().is_none().then(|| lock_computation((std::ptr::from_ref(self), key, &policy.sources.files)));
        if let Some(base) = find_base() {
            return Ok(base);
        }
        let nearest = self.find_nearest(key);
        let last_result = self.lock_last_result().clone().filter(is_match);
        let previous = last_result.as_ref().or(nearest.as_ref().map(|base| &base.simulation));
        let model = match previous {
            Some(previous) => derive_model(previous.model(), policy, network)?,
            None => build_model(policy.clone(), network)?,
        };
        let (simulation, _) = derive_simulation(previous, model, &destinations, progress);
        let base = match &nearest {
            Some(nearest) => nearest.derive(simulation),
            None => Base::new(simulation),
        };
        poll_cancellation();
        // Another inventory divides the destinations differently, so the next verdict could not use its base.
        if network.shares_state_with(changed_network) {
            self.bases.insert(key, base.clone());
            // It would keep an old version in memory, and can be derived from `base`.
            let sibling = Key { has_events: !key.has_events, ..key };
            self.bases.remove_if(&sibling, |other| other.simulation.model().policy().sources != policy.sources);
        }
        Ok(base)
    }

    /// Returns the base that has the most destinations of `key`, and among those one in the same state.
    fn find_nearest(&self, key: Key) -> Option<Base> {
        let get_rank = |other: &Key| {
            (key.slice.measure_overlap(other.slice).to_bits(), other.has_events == key.has_events, other.slice.count)
        };
        let overlapping = self.bases.iter().filter(|(other, _)| key.slice.measure_overlap(other.slice) > 0.0);
        overlapping.max_by_key(|(other, _)| get_rank(other)).map(|(_, base)| base)
    }

    /// Returns the model of a cached base, if possible one on `network`.
    pub(crate) fn find_model(&self, network: &Network) -> Option<Arc<Model>> {
        let models = self.bases.iter().map(|(_, base)| base.simulation.model().clone());
        models.max_by_key(|model| model.network().shares_attributes_with(network))
    }

    pub(crate) fn find_policy(&self, sources: &Sources) -> Option<Arc<Policy>> {
        let simulations = self.bases.iter().map(|(_, base)| base.simulation).chain(self.lock_last_result().clone());
        simulations.map(|simulation| simulation.model().policy().clone()).find(|policy| policy.sources == *sources)
    }

    pub(crate) fn set_last_result(&self, simulation: Simulation) {
        *self.lock_last_result() = Some(simulation);
    }

    /// Lists the cached bases that have the policy and the network of `model`.
    pub(crate) fn list_simulations(&self, model: &Model) -> Vec<Simulation> {
        let simulations = self.bases.iter().map(|(_, base)| base.simulation);
        simulations.filter(|simulation| is_model_of(simulation.model(), model.policy(), model.network())).collect()
    }

    pub(crate) fn clear(&self) {
        self.bases.clear();
        *self.lock_last_result() = None;
    }

    fn lock_last_result(&self) -> MutexGuard<'_, Option<Simulation>> {
        self.last_result.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
