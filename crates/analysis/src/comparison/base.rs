//! The base of comparisons, with what they cache.

use super::side::Side;
use crate::Assertions;
use crate::cache::get_or_compute;
use crate::error::Result;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::DestinationId;
use quick_cache::sync::Cache;
use std::sync::Arc;

/// The number of assertions files whose results a base keeps.
const CACHE_ENTRY_COUNT: usize = 3;

/// A converged base, with the cached results of its assertions. Clones share the cache.
#[derive(Clone)]
pub struct Base {
    pub(crate) simulation: Simulation,
    sides: Arc<Cache<SideKey, Arc<Side>>>,
}

/// The hash of the assertions, and the extra destinations.
type SideKey = (u64, Vec<DestinationId>);

impl Base {
    pub fn new(simulation: Simulation) -> Self {
        Self { simulation, sides: Arc::new(Cache::new(CACHE_ENTRY_COUNT)) }
    }

    /// Returns the base of `simulation`. If only the policy differs, it keeps the cached results that still hold.
    pub fn derive(&self, simulation: Simulation) -> Self {
        let base = Self::new(simulation);
        if self.differs_only_in_policy(&base.simulation) {
            for (key, old) in self.sides.iter().collect::<Vec<_>>() {
                let side = old.apply_policy(&base.simulation, &key.1, &Progress::default());
                side.inherit_summaries(&old);
                base.sides.insert(key, Arc::new(side));
            }
        }
        base
    }

    pub(super) fn differs_only_in_policy(&self, other: &Simulation) -> bool {
        let network = other.model().network();
        network.shares_state_with(self.simulation.model().network())
            && [(&self.simulation, other), (other, &self.simulation)]
                .iter()
                .all(|(own, other)| own.classes().iter().flatten().all(|&id| other.get_class(id).is_some()))
    }

    pub(super) fn load_side(
        &self,
        assertions: &Assertions,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Arc<Side>> {
        get_or_compute(&self.sides, (assertions.text_hash, extra_destinations.to_vec()), || {
            Ok(Arc::new(Side::new(&self.simulation, assertions, None, extra_destinations, progress)))
        })
    }
}
