//! The state of the change or its base under one failure at a time.

use super::side::Side;
use crate::forwarding::{Forwarding, PacketClassId};
use itertools::Itertools;
use metaroute_engine::{Failure, FailureSweeper, Selection};
use metaroute_network::{ArcId, RouterId};

static NO_FAILURE: Failure = Failure { links: Vec::new(), routers: Vec::new() };

/// Some packet classes of a [`Side`]. It starts with no failure.
pub(super) struct FailedSide<'a> {
    pub(super) intact: &'a Side,
    /// One for each of the side's simulations that holds a table in use.
    sweepers: [Option<FailureSweeper<'a>>; 2],
    failures: Vec<&'a Failure>,
    failure_index: Option<usize>,
    pub(super) failure: &'a Failure,
    /// By table index: the selections that the failure changes, sorted by router.
    changes: Vec<Vec<(RouterId, Selection)>>,
    /// The indexes at which `changes` is not empty.
    changed_tables: Vec<usize>,
    /// The failed arcs that may change the result of `max-increase` while a parallel arc stays selected.
    pub(super) failed_members: Vec<ArcId>,
}

impl<'a> FailedSide<'a> {
    /// Converges `classes` under each of `failures`.
    pub(super) fn new(
        intact: &'a Side,
        classes: impl Iterator<Item = PacketClassId>,
        failures: Vec<&'a Failure>,
    ) -> Self {
        Self::for_routers(intact, classes, failures, None)
    }

    /// As [`Self::new`], but only the paths of the packets from the `watched` routers are certain to be right.
    pub(super) fn for_routers(
        intact: &'a Side,
        classes: impl Iterator<Item = PacketClassId>,
        failures: Vec<&'a Failure>,
        watched: Option<&[RouterId]>,
    ) -> Self {
        let tables = classes.flat_map(|class| intact.classes.list_table_indexes(Some(class))).sorted_unstable().dedup();
        let class_ids = tables.map(|table_index| intact.locate_table(table_index)).into_group_map();
        let simulations = &intact.classes.simulations;
        let table_count = simulations.iter().map(|simulation| simulation.classes().len()).sum();
        let create_sweeper = |index| {
            Some(FailureSweeper::for_routers(simulations.get(index)?, class_ids.get(&index)?, &failures, watched))
        };
        Self {
            intact,
            sweepers: [0, 1].map(create_sweeper),
            failures,
            failure_index: None,
            failure: &NO_FAILURE,
            changes: vec![Vec::new(); table_count],
            changed_tables: Vec::new(),
            failed_members: Vec::new(),
        }
    }

    /// Selects one of the failures that `new` was given. Returns whether it may change a path.
    pub(super) fn set_failure(&mut self, failure_index: usize) -> bool {
        let Self { changes, changed_tables, .. } = self;
        changed_tables.drain(..).for_each(|index| changes[index].clear());
        (self.failure, self.failure_index) = (self.failures[failure_index], Some(failure_index));
        for (sweeper, offset) in self.sweepers.iter().zip([0, self.intact.classes.simulations[0].classes().len()]) {
            let Some(sweeper) = sweeper else { continue };
            sweeper.for_each_change(failure_index, |router, class, selection| {
                let index = offset + class as usize;
                changed_tables.extend(changes[index].is_empty().then_some(index));
                changes[index].push((router, selection));
            });
        }
        let (checks, arcs) =
            (&self.intact.index.checks, self.failure.links.iter().flat_map(|link| [2 * link, 2 * link + 1]));
        self.failed_members = arcs
            .filter(|&arc| !checks.increase_limits.is_empty() && checks.mixed_arcs.contains(arc as usize))
            .collect();
        !changed_tables.is_empty() || !self.failed_members.is_empty()
    }

    #[inline]
    pub(super) fn is_router_live(&self, router: RouterId) -> bool {
        self.intact.network().is_router_live(router) && self.failure.routers.binary_search(&router).is_err()
    }

    /// Returns whether the failure may change a path of the packets of `class`.
    #[inline]
    pub(super) fn affects_class(&self, class: Option<PacketClassId>) -> bool {
        !self.failed_members.is_empty()
            || self.intact.classes.list_table_indexes(class).any(|index| !self.changes[index as usize].is_empty())
    }

    /// Returns the routers, failed ones included, that may forward the packets of `class` otherwise. One may repeat.
    #[inline]
    pub(super) fn list_changed_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> {
        let tables = self.intact.classes.list_table_indexes(Some(class));
        tables.flat_map(|index| &self.changes[index as usize]).map(|&(router, _)| router)
    }

    /// Returns the live routers whose selection for the destinations of `class` the failure changes.
    pub(super) fn list_changes(&self, class: PacketClassId) -> impl Iterator<Item = (RouterId, Selection)> + Clone {
        let changes = &self.changes[self.intact.get_table_index(class) as usize];
        changes.iter().copied().filter(|(router, _)| self.failure.routers.binary_search(router).is_err())
    }

    pub(super) fn list_losing_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> + Clone {
        self.list_changes(class).filter(|&(_, selection)| selection == Selection::Prohibited).map(|(router, _)| router)
    }

    pub(super) fn get_forwarding(&self, class: PacketClassId) -> Forwarding<'_> {
        let mut forwarding = Forwarding { failed_links: &self.failure.links, ..self.intact.get_forwarding(class) };
        for (view, index) in forwarding.tables.iter_mut().zip(self.intact.classes.list_table_indexes(Some(class))) {
            let (simulation_index, class) = self.intact.locate_table(index);
            view.overrides = &self.changes[index as usize];
            view.failure = self.sweepers[simulation_index]
                .as_ref()
                .zip(self.failure_index)
                .map(|(sweeper, index)| (sweeper, index, class));
        }
        forwarding
    }

    /// Returns the selection of `router` for the destinations of `class` themselves.
    #[inline]
    pub(super) fn get_route(&self, class: PacketClassId, router: RouterId) -> Selection {
        self.get_selection(self.intact.get_table_index(class), router)
    }

    #[inline]
    fn get_selection(&self, table_index: u32, router: RouterId) -> Selection {
        let (changes, (index, class)) = (&self.changes[table_index as usize], self.intact.locate_table(table_index));
        match changes.binary_search_by_key(&router, |&(router, _)| router) {
            Ok(index) => changes[index].1,
            Err(_) => self.intact.classes.simulations[index].get_table(class).get_selection(router),
        }
    }
}
