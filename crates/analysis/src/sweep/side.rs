//! The change or its base in a sweep, and its state under one failure.

use crate::Progress;
use crate::assertions::Checks;
use crate::diff::match_destination;
use crate::forwarding::{Forwarding, PacketClassId, PacketClasses};
use itertools::Itertools;
use metaroute_engine::{ClassId, Failure, FailureSweeper, Selection, Simulation, Table};
use metaroute_network::{ArcId, DestinationId, Network, RouterId};
use std::sync::Arc;

/// The indexes of the two sides. A sweep without a base has only the first.
pub(super) const CHANGE: usize = 0;
pub(super) const BASE: usize = 1;

/// The routes of the change or of its base, with the checks for its network.
pub(crate) type Version<'a> = (&'a Simulation, &'a Arc<Checks>);

pub(super) struct Side {
    pub(super) checks: Arc<Checks>,
    pub(super) classes: PacketClasses,
    /// By router: the router of the same name on the other side, if that is live.
    counterparts: Vec<Option<RouterId>>,
}

impl Side {
    /// Returns a side for each of `versions`. Only the packets of `followed`, which are destinations of the change,
    /// take covering routes.
    pub(super) fn create_sides(versions: &[Version], followed: &[DestinationId], progress: &Progress) -> Vec<Self> {
        let networks = versions.iter().map(|(simulation, _)| simulation.model().network()).collect_vec();
        let create_side = |(index, &(simulation, checks)): (usize, &Version)| {
            let destinations =
                followed.iter().filter_map(|&id| match_destination(networks[CHANGE], id, networks[index]));
            let simulations =
                PacketClasses::add_covering_simulation(simulation, &checks.tree, destinations, None, progress);
            let classes = PacketClasses::new(simulations, &checks.tree, &checks.owners, |_| !followed.is_empty());
            let find_counterpart = |router| {
                let other = networks.get(1 - index)?;
                other
                    .find_router(networks[index].get_router_name(router))
                    .filter(|&router| other.is_router_live(router))
            };
            let routers = 0..networks[index].router_count() as RouterId;
            Self { checks: checks.clone(), classes, counterparts: routers.map(find_counterpart).collect() }
        };
        versions.iter().enumerate().map(create_side).collect()
    }

    pub(super) fn network(&self) -> &Network {
        self.classes.network()
    }

    pub(super) fn find_counterpart(&self, router: RouterId) -> Option<RouterId> {
        self.counterparts[router as usize]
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

    pub(super) fn get_table(&self, class: PacketClassId) -> &Table {
        let (index, class) = self.locate_table(self.get_table_index(class));
        self.classes.simulations[index].get_table(class)
    }

    /// Returns the routers that, with no failure, have no route of `class` and may forward by a covering one.
    fn list_covered_routers(&self, class: PacketClassId) -> Vec<RouterId> {
        let forwarding = self.get_forwarding(class);
        let routers = 0..if forwarding.tables.len() > 1 { self.network().router_count() as RouterId } else { 0 };
        routers.filter(|&router| forwarding.get_route(router) == Selection::Prohibited).collect()
    }

    /// Returns the index of the simulation that holds a table, and its class there.
    #[inline]
    fn locate_table(&self, table_index: u32) -> (usize, ClassId) {
        let first_count = self.classes.simulations[0].classes().len() as u32;
        table_index.checked_sub(first_count).map_or((0, table_index), |class| (1, class))
    }
}

/// Some packet classes of a [`Side`] under one failure at a time.
pub(super) struct FailedSide<'a> {
    pub(super) intact: &'a Side,
    /// One for each of the side's simulations that holds a table in use.
    sweepers: [Option<FailureSweeper<'a>>; 2],
    failed_routers: &'a [RouterId],
    /// By table index: the selections that the failure changes, sorted by router.
    changes: Vec<Vec<(RouterId, Selection)>>,
    /// By table index: the routers whose path it changes. Empty unless `tracks_paths`.
    path_changes: Vec<Vec<RouterId>>,
    /// The indexes at which `changes` or `path_changes` is not empty.
    changed_tables: Vec<usize>,
    tracks_paths: bool,
    /// By table index: the result of [`Side::list_covered_routers`].
    covered_routers: Vec<Option<Vec<RouterId>>>,
}

impl<'a> FailedSide<'a> {
    pub(super) fn new(
        intact: &'a Side,
        classes: impl Iterator<Item = PacketClassId> + Clone,
        tracks_paths: bool,
    ) -> Self {
        let tables =
            classes.clone().flat_map(|class| intact.classes.list_table_indexes(Some(class))).sorted_unstable().dedup();
        let class_ids = tables.map(|table_index| intact.locate_table(table_index)).into_group_map();
        let simulations = &intact.classes.simulations;
        let table_count = simulations.iter().map(|simulation| simulation.classes().len()).sum();
        let mut covered_routers = vec![None; table_count];
        for class in classes.filter(|&class| intact.classes.list_table_indexes(Some(class)).count() > 1) {
            covered_routers[intact.get_table_index(class) as usize]
                .get_or_insert_with(|| intact.list_covered_routers(class));
        }
        Self {
            covered_routers,
            intact,
            sweepers: [0, 1].map(|index| Some(FailureSweeper::new(simulations.get(index)?, class_ids.get(&index)?))),
            failed_routers: &[],
            changes: vec![Vec::new(); table_count],
            path_changes: vec![Vec::new(); table_count],
            changed_tables: Vec::new(),
            tracks_paths,
        }
    }

    /// Returns whether `failure` changes anything.
    pub(super) fn set_failure(&mut self, failure: &'a Failure) -> bool {
        let Self { changes, path_changes, changed_tables, .. } = self;
        for index in changed_tables.drain(..) {
            changes[index].clear();
            path_changes[index].clear();
        }
        self.failed_routers = &failure.routers;
        for (sweeper, offset) in self.sweepers.iter_mut().zip([0, self.intact.classes.simulations[0].classes().len()]) {
            let Some(sweeper) = sweeper else { continue };
            sweeper.set_failure(failure);
            sweeper.for_each_change(|router, class| {
                let index = offset + class as usize;
                changed_tables.extend(changes[index].is_empty().then_some(index));
                changes[index].push((router, sweeper.get_selection(router, class)));
            });
            if self.tracks_paths {
                sweeper.for_each_path_change(|router, class| {
                    let index = offset + class as usize;
                    if path_changes[index].is_empty() && changes[index].is_empty() {
                        changed_tables.push(index);
                    }
                    path_changes[index].push(router);
                });
            }
        }
        changed_tables.iter().for_each(|&index| changes[index].sort_unstable_by_key(|&(router, _)| router));
        !changed_tables.is_empty()
    }

    #[inline]
    pub(super) fn is_router_live(&self, router: RouterId) -> bool {
        self.intact.network().is_router_live(router) && self.failed_routers.binary_search(&router).is_err()
    }

    /// Returns whether the failure changes a table that matches the packets of `class`.
    #[inline]
    pub(super) fn affects_class(&self, class: Option<PacketClassId>) -> bool {
        (self.intact.classes.list_table_indexes(class))
            .any(|index| !self.changes[index as usize].is_empty() || !self.path_changes[index as usize].is_empty())
    }

    /// Returns the live routers whose selection for the destinations of `class` the failure changes.
    pub(super) fn list_changes(&self, class: PacketClassId) -> impl Iterator<Item = (RouterId, Selection)> + Clone {
        let changes = &self.changes[self.intact.get_table_index(class) as usize];
        changes.iter().copied().filter(|&(router, _)| self.is_router_live(router))
    }

    pub(super) fn list_losing_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> + Clone {
        self.list_changes(class).filter(|&(_, selection)| selection == Selection::Prohibited).map(|(router, _)| router)
    }

    pub(super) fn get_forwarding(&self, class: PacketClassId) -> Forwarding<'_> {
        let mut forwarding = self.intact.get_forwarding(class);
        for (view, index) in forwarding.tables.iter_mut().zip(self.intact.classes.list_table_indexes(Some(class))) {
            view.overrides = &self.changes[index as usize];
        }
        forwarding
    }

    /// Returns the selection of `router` for the destinations of `class` themselves.
    #[inline]
    pub(super) fn get_route(&self, class: PacketClassId, router: RouterId) -> Selection {
        self.get_selection(self.intact.get_table_index(class), router)
    }

    /// Returns the table by which `router` forwards the packets of `class`, and its selection there.
    #[inline]
    pub(super) fn find_match(&self, class: PacketClassId, router: RouterId) -> Option<(u32, Selection)> {
        let tables = self.intact.classes.list_table_indexes(Some(class));
        tables
            .map(|index| (index, self.get_selection(index, router)))
            .find(|&(_, selection)| selection != Selection::Prohibited)
    }

    #[inline]
    fn get_selection(&self, table_index: u32, router: RouterId) -> Selection {
        let (index, class) = self.intact.locate_table(table_index);
        self.sweepers[index].as_ref().expect("the table is in use").get_selection(router, class)
    }

    pub(super) fn offers_equal_route(&mut self, table_index: u32, arc: ArcId) -> bool {
        let (index, class) = self.intact.locate_table(table_index);
        self.sweepers[index].as_mut().expect("the table is in use").offers_equal_route(arc, class)
    }

    /// Sets `routers` to those, failed ones included, from which the packets or the route of `class` may take another
    /// path. Their order is unspecified.
    pub(super) fn list_affected_routers(&self, class: PacketClassId, routers: &mut Vec<RouterId>) {
        routers.clone_from(&self.path_changes[self.intact.get_table_index(class) as usize]);
        let covered = self.get_covered_routers(class);
        if !covered.is_empty() {
            routers.extend(covered);
            routers.sort_unstable();
            routers.dedup();
        }
    }

    /// Returns at least the routers whose packets of `class` follow a covering route with no failure.
    pub(super) fn get_covered_routers(&self, class: PacketClassId) -> &[RouterId] {
        self.covered_routers[self.intact.get_table_index(class) as usize].as_deref().unwrap_or_default()
    }
}
