//! The traffic of one side, computed from all of its demands.

use super::side::Side;

use crate::forwarding::PacketClassId;
use crate::traffic::{DemandIndex, Flows, Loads};

use metaroute_network::{DestinationId, Network};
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

    /// Takes the loads of `old`, and routes the demands again that differ or whose class is not `unchanged`.
    pub(super) fn inherit_traffic(&self, old: &Self, unchanged: &[Option<PacketClassId>]) {
        let (Some(loads), Some(old_index), Some(index)) = (old.traffic.get(), &old.index.demands, &self.index.demands)
        else {
            return;
        };
        let find_class = |side: &Self, id| side.classes.simulations[0].get_class(id).and(side.classes.get_class(id));
        let has_same_demands = |id: DestinationId| {
            let [old_demands, demands] = [old_index, index]
                .map(|index| index.list_demands(id.index()).map(|(_, demand)| (demand.router, demand.rate)));
            demands.eq(old_demands)
        };
        let is_same = |id: DestinationId| {
            find_class(old, id).zip(find_class(self, id)).is_some_and(|(old_class, class)| {
                unchanged[class as usize] == Some(old_class) && (Arc::ptr_eq(old_index, index) || has_same_demands(id))
            })
        };
        let mut loads = loads.clone();
        for (side, index, sign) in [(old, old_index, -1), (self, index, 1)] {
            let (mut flows, destinations) = (Flows::default(), side.classes.simulations[0].classes().iter().flatten());
            for &id in destinations.filter(|&&id| !is_same(id) && index.list_demands(id.index()).next().is_some()) {
                let forwarding = side.classes.get_forwarding(side.classes.get_class(id), true);
                index.list_demands(id.index()).for_each(|(_, demand)| flows.add_demand(&forwarding, demand));
            }
            loads.add_loads(&flows.into_loads(), sign);
        }
        self.traffic.get_or_init(|| loads);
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
