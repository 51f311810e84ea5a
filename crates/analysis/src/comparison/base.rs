//! The base of comparisons, with what they cache.

use super::side::Side;
use crate::Assertions;
use crate::cache::{get_or_compute, lock_computation};
use crate::error::Result;
use crate::forwarding::PathForest;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::DestinationId;
use metaroute_policy::poll_cancellation;
use metaroute_selector::ColumnTypes;
use quick_cache::sync::Cache;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The number of assertions files whose results a base keeps.
const CACHE_ENTRY_COUNT: usize = 3;

/// A converged base, with the cached results of its assertions. Clones share the cache.
#[derive(Clone)]
pub struct Base {
    pub(crate) simulation: Simulation,
    sides: Arc<Cache<SideKey, Arc<Side>>>,
    /// The sides of the base from which this one was derived, until this one has its own.
    ancestors: Arc<Mutex<Vec<Ancestor>>>,
}

/// A side with the hash of its assertions.
type Ancestor = (u64, Arc<Side>);

/// The hash of the assertions, and the extra destinations.
type SideKey = (u64, Vec<DestinationId>);

impl Base {
    pub fn new(simulation: Simulation) -> Self {
        Self { simulation, sides: Arc::new(Cache::new(CACHE_ENTRY_COUNT)), ancestors: Arc::default() }
    }

    pub fn simulation(&self) -> &Simulation {
        &self.simulation
    }

    /// Returns the base of `simulation`. It keeps the cached results that still hold.
    pub fn derive(&self, simulation: Simulation) -> Self {
        Self { ancestors: Arc::new(self.list_ancestors().into()), ..Self::new(simulation) }
    }

    /// Caches the results of `assertions` and the loads, which each comparison with this base reads.
    pub(crate) fn warm_up(&self, assertions: &Assertions, progress: &Progress) -> Result<()> {
        let side = self.load_side(assertions, &[], progress)?;
        let list_destinations = || self.simulation.classes().iter().flatten().copied();
        side.load_summaries(list_destinations());
        let mut forest = PathForest::new(self.simulation.model().network());
        list_destinations().for_each(|destination| _ = side.load_summary(destination, &mut forest));
        side.load_traffic();
        if !assertions.list_route_limits(&side.index.checks).is_empty() {
            _ = side.list_route_counts();
        }
        Ok(())
    }

    fn list_ancestors(&self) -> Vec<Ancestor> {
        self.sides.iter().map(|((hash, _), side)| (hash, side)).chain(self.lock_ancestors().clone()).collect()
    }

    fn lock_ancestors(&self) -> MutexGuard<'_, Vec<Ancestor>> {
        self.ancestors.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn differs_only_in_policy(&self, other: &Simulation) -> bool {
        let network = other.model().network();
        network.shares_state_with(self.simulation.model().network())
            && ColumnTypes::new(other.model().declarations())
                == ColumnTypes::new(self.simulation.model().declarations())
            && self.simulation.classes().has_same_destinations(other.classes())
    }

    pub(super) fn load_side(
        &self,
        assertions: &Assertions,
        extra_destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Arc<Side>> {
        let _lock = lock_computation((Arc::as_ptr(&self.sides), assertions.text_hash, extra_destinations));
        get_or_compute(&self.sides, (assertions.text_hash, extra_destinations.to_vec()), || {
            let (simulation, mut ancestors) = (&self.simulation, self.list_ancestors().into_iter());
            let ancestor = ancestors.find(|&(hash, _)| hash == assertions.text_hash).map(|(_, side)| side);
            let side = match &ancestor {
                Some(ancestor) => ancestor.derive(simulation, assertions, extra_destinations, progress),
                None => Side::new(simulation, assertions, None, extra_destinations, progress),
            };
            poll_cancellation();
            self.lock_ancestors().clear();
            Ok(Arc::new(side))
        })
    }
}
