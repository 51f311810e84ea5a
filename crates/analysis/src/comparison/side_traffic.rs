//! The traffic of one side, computed from all of its demands.

use super::side::Side;
use crate::forwarding::{ParallelLinks, PathForest};
use crate::traffic::{DemandIndex, Flows, Loads};
use itertools::Itertools;
use metaroute_network::Network;
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;
use std::sync::Arc;

impl Side {
    pub(super) fn load_parallel_links(&self) -> &ParallelLinks {
        self.classes.load_parallel_links()
    }

    /// Returns whether the flows of this side are those of `base`, corrected on the paths that differ.
    pub(super) fn has_comparable_flows(&self, base: &Self) -> bool {
        Arc::ptr_eq(&self.state, &base.state)
            && self.state.demand_index.is_some()
            && self.load_parallel_links().has_same_fixed_members(base.load_parallel_links())
    }

    pub(super) fn has_traffic(&self) -> bool {
        self.state.demand_index.as_ref().is_some_and(|index| index.total_rate > 0)
    }

    pub(super) fn compute_loads(&self, flows: &Flows) -> Loads {
        flows.to_loads(&self.classes)
    }

    /// Returns the loads of this side's routes under the demands of `source`, if that has any.
    pub(super) fn route_demands(&self, source: &Network) -> Option<Loads> {
        let index = DemandIndex::new(source, self.classes.network(), &self.state.checks.tree)?;
        Some(self.compute_loads(&self.compute_flows(&index)))
    }

    /// Returns `None` if the network has no demands.
    pub(super) fn load_traffic(&self) -> Option<&(Flows, Loads)> {
        self.traffic.get().or_else(|| {
            // A rayon call inside `get_or_init` could run another job that waits for the same value.
            let flows = self.compute_flows(self.state.demand_index.as_ref()?);
            let loads = self.compute_loads(&flows);
            Some(self.traffic.get_or_init(|| (flows, loads)))
        })
    }

    fn compute_flows(&self, index: &DemandIndex) -> Flows {
        let network = self.classes.network();

        let (groups, links) = (self.group_destinations(), self.load_parallel_links());
        let create_state = || (Flows::default(), PathForest::new(network));
        let states = groups.par_iter().fold(create_state, |(mut flows, mut forest), group| {
            poll_cancellation();
            let rows =
                group.iter().flat_map(|&id| index.list_demands(id as usize).map(move |(_, demand)| (id, demand)));
            let rows = rows.collect_vec();
            let routers = rows.iter().map(|(_, demand)| demand.router).collect_vec();
            forest.load_paths(&self.classes.get_forwarding(self.classes.get_class(group[0]), true), &routers);
            rows.into_iter().for_each(|(destination, demand)| flows.add_demand(links, &forest, destination, demand));
            (flows, forest)
        });
        states.map(|(flows, _)| flows).reduce(Flows::default, |mut flows, other| {
            flows.merge(&other);
            flows
        })
    }
}
