//! Keeps converged bases between dry runs.

use crate::derivation::{build_model, derive_model, derive_simulation, is_simulation_of};
use crate::error::{Result, check_cancellation};
use crate::slice::list_base_destinations;
use crate::{Base, BaseVersion, Slice};
use metaroute_engine::Progress;
use metaroute_network::{DestinationId, Network};
use quick_cache::{Weighter, sync::Cache};

/// The (class, router) pairs of the cached tables, each of which takes about a byte.
const CAPACITY: u64 = 256 << 20;
/// However large the bases are, both states of two slices fit.
const MAX_WEIGHT: u64 = CAPACITY / 4;

/// The last base of each slice, with and without the events in force.
pub(crate) struct BaseCache(Cache<Key, Base, TableWeighter>);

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
        Self(Cache::with_weighter(16, CAPACITY, TableWeighter))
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
        let key = Key { slice, has_events: network.has_events_in_force() };
        let nearest = self.0.get(&key).or_else(|| self.0.get(&Key { has_events: !key.has_events, ..key }));
        let model = match &nearest {
            Some(base) if is_simulation_of(&base.simulation, policy, network, &destinations) => return Ok(base.clone()),
            Some(base) => derive_model(base.simulation.model(), policy, network)?,
            None => build_model(policy.clone(), network)?,
        };
        let previous = nearest.as_ref().map(|base| &base.simulation);
        let base = Base::new(derive_simulation(previous, model, &destinations, progress).0);
        check_cancellation(progress)?;
        // Another inventory divides the destinations differently, so the next verdict could not use its base.
        if network.shares_state_with(changed_network) {
            self.0.insert(key, base.clone());
        }
        Ok(base)
    }
}
