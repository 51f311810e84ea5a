//! The change or its base in a sweep, and its state under one failure.

use crate::Progress;
use crate::forwarding::{Forwarding, PacketClassId, PacketClasses};
use crate::index::NetworkIndex;
use itertools::Itertools;
use metaroute_engine::{ClassId, Simulation};
use metaroute_network::{DestinationId, Network, RouterId};
use std::sync::Arc;

/// The indexes of the two sides. A sweep without a base has only the first.
pub(super) const CHANGE: usize = 0;
pub(super) const BASE: usize = 1;

/// The routes of the change or of its base, with the index of its network.
pub(crate) type Version<'a> = (&'a Simulation, &'a Arc<NetworkIndex>);

pub(super) struct Side {
    pub(super) index: Arc<NetworkIndex>,
    pub(super) classes: PacketClasses,
    /// By router: the router of the same name on the other side, if that is live.
    counterparts: Vec<Option<RouterId>>,
}

impl Side {
    /// Returns a side for each of `versions`. Only the packets of the `followed` destinations, which are by side,
    /// take covering routes.
    pub(super) fn create_sides(
        versions: &[Version],
        followed: [Vec<DestinationId>; 2],
        progress: &Progress,
    ) -> Vec<Self> {
        let networks = versions.iter().map(|(simulation, _)| simulation.model().network()).collect_vec();
        let create_side = |(index, &(simulation, network_index)): (usize, &Version)| {
            let checks = &network_index.checks;
            let destinations = followed[index].iter().copied();
            let simulations =
                PacketClasses::add_covering_simulation(simulation, &checks.tree, destinations, None, progress);
            let classes =
                PacketClasses::new(simulations, &checks.tree, &checks.owners, |_| !followed[CHANGE].is_empty());
            let find_counterpart = |router| {
                let other = networks.get(1 - index)?;
                other
                    .find_router(networks[index].get_router_name(router))
                    .filter(|&router| other.is_router_live(router))
            };
            let routers = networks[index].list_routers();
            Self { index: network_index.clone(), classes, counterparts: routers.map(find_counterpart).collect() }
        };
        versions.iter().enumerate().map(create_side).collect()
    }

    pub(super) fn network(&self) -> &Network {
        self.classes.network()
    }

    pub(super) fn find_counterpart(&self, router: RouterId) -> Option<RouterId> {
        self.counterparts[router.index()]
    }

    /// Returns the forwarding with no failure.
    pub(super) fn get_forwarding(&self, class: PacketClassId) -> Forwarding<'_> {
        self.classes.get_forwarding(Some(class), true)
    }

    /// Returns the index of the table of the destinations of `class` themselves.
    #[inline]
    pub(super) fn get_table_index(&self, class: PacketClassId) -> u32 {
        self.classes.list_table_indexes(Some(class)).next().expect("a packet class has a table")
    }

    /// Returns the index of the simulation that holds a table, and its class there.
    #[inline]
    pub(super) fn locate_table(&self, table_index: u32) -> (usize, ClassId) {
        let first_count = self.classes.simulations[0].classes().len() as u32;
        table_index.checked_sub(first_count).map_or((0, ClassId(table_index)), |class| (1, ClassId(class)))
    }
}
