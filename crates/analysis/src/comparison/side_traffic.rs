//! The traffic of one side, computed from all of its demands.

use super::side::Side;

use crate::traffic::{DemandIndex, Flows, Loads};

use metaroute_network::Network;
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::sync::Arc;

impl Side {
    /// Returns whether the flows of this side are those of `base`, corrected on the paths that differ.
    pub(super) fn has_comparable_flows(&self, base: &Self) -> bool {
        Arc::ptr_eq(&self.index, &base.index) && self.index.demands.is_some()
    }

    pub(super) fn has_traffic(&self) -> bool {
        self.index.demands.as_ref().is_some_and(|index| index.total_rate > 0)
    }

    /// Returns the loads of this side's routes under the demands of `source`, if that has any.
    pub(super) fn route_demands(&self, source: &Network) -> Option<Loads> {
        let index = DemandIndex::new(source, self.classes.network(), &self.index.checks.tree)?;
        Some(self.compute_loads(&index))
    }

    /// Returns `None` if the network has no demands.
    pub(super) fn load_traffic(&self) -> Option<&Loads> {
        self.traffic.get().or_else(|| {
            // A rayon call inside `get_or_init` could run another job that waits for the same value.
            let loads = self.compute_loads(self.index.demands.as_ref()?);
            Some(self.traffic.get_or_init(|| loads))
        })
    }

    fn compute_loads(&self, index: &DemandIndex) -> Loads {
        let groups = self.group_destinations();
        let sums = groups.par_iter().fold(Flows::default, |mut flows, group| {
            poll_cancellation();
            let forwarding = self.classes.get_forwarding(self.classes.get_class(group[0]), true);
            let demands = group.iter().flat_map(|&id| index.list_demands(id.index()));
            demands.for_each(|(_, demand)| flows.add_demand(&forwarding, demand));
            flows
        });
        let flows = sums.reduce_with(|mut flows, other| {
            flows.merge(other);
            flows
        });
        flows.unwrap_or_default().into_loads()
    }
}
