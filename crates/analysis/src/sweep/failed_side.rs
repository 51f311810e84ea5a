//! The state of the change or its base under one failure at a time.

use super::side::Side;
use super::table_effect::TableEffect;
use crate::forwarding::{DeadEnd, Forwarding, PacketClassId, list_dead_end_differences};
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
    pub(super) failure: &'a Failure,
    /// By table index.
    effects: Vec<TableEffect>,
    /// The indexes at which `effects` is not empty.
    changed_tables: Vec<usize>,
    /// Empty unless routes cross iBGP sessions: the dead ends of each class, or `None` if the failure does not affect it.
    dead_ends: foldhash::HashMap<PacketClassId, Option<Vec<DeadEnd>>>,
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
        let overlay =
            intact.classes.simulations[0].model().bindings().overlay().filter(|bound| bound.may_use_sessions());
        let mut dead_ends = foldhash::HashMap::default();
        let classes = classes.inspect(|&class| dead_ends.extend(overlay.map(|_| (class, None))));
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
            failure: &NO_FAILURE,
            effects: vec![TableEffect::default(); table_count],
            changed_tables: Vec::new(),
            dead_ends,
        }
    }

    /// Selects one of the failures that `new` was given. Returns whether it may change a path.
    pub(super) fn set_failure(&mut self, failure_index: usize) -> bool {
        let Self { effects, changed_tables, .. } = self;
        changed_tables.drain(..).for_each(|index| effects[index].clear());
        self.failure = self.failures[failure_index];
        for (sweeper, offset) in self.sweepers.iter().zip([0, self.intact.classes.simulations[0].classes().len()]) {
            let Some(sweeper) = sweeper else { continue };
            sweeper.for_each_change(failure_index, |router, class, selection| {
                let index = offset + class.index();
                changed_tables.extend(effects[index].is_empty().then_some(index));
                effects[index].selections.push((router, selection));
            });
            sweeper.for_each_tie_change(failure_index, |arc, class| {
                let index = offset + class.index();
                changed_tables.extend(effects[index].is_empty().then_some(index));
                effects[index].ties.push(arc);
            });
            sweeper.for_each_discard_change(failure_index, |router, class| {
                let index = offset + class.index();
                changed_tables.extend(effects[index].is_empty().then_some(index));
                effects[index].discards.push(router);
            });
        }
        let compute_dead_ends = |class| {
            let forwarding = Forwarding { dead_ends: &[], ..self.get_forwarding(class) };
            forwarding.compute_dead_ends(self.list_changed_matches(class))
        };
        let classes = self.dead_ends.keys();
        self.dead_ends = classes.map(|&id| (id, self.affects_class(Some(id)).then(|| compute_dead_ends(id)))).collect();
        self.has_effect()
    }

    /// Returns the dead ends of `class` with no failure and with this one, if they may differ.
    fn find_dead_ends(&self, class: PacketClassId) -> Option<[&[DeadEnd]; 2]> {
        let failed = self.dead_ends.get(&class)?.as_ref()?;
        Some([self.intact.get_forwarding(class).dead_ends, failed])
    }

    /// Returns whether the failure affects `class`, and that has a dead end with or without it.
    pub(super) fn has_dead_ends(&self, class: PacketClassId) -> bool {
        self.find_dead_ends(class).is_some_and(|lists| lists.iter().any(|list| !list.is_empty()))
    }

    /// Forgets the effect of the failure on each table that none of `classes` uses. The forwarding of other classes is
    /// invalid until the next failure.
    pub(super) fn retain_classes(&mut self, classes: impl Iterator<Item = PacketClassId>) {
        let tables = classes.flat_map(|class| self.intact.classes.list_table_indexes(Some(class))).collect_vec();
        let unused = self.changed_tables.extract_if(.., |index| !tables.contains(&(*index as u32)));
        unused.for_each(|index| self.effects[index].clear());
    }

    pub(super) fn has_effect(&self) -> bool {
        !self.changed_tables.is_empty()
    }

    /// Returns the effect on each table of `class`.
    #[inline]
    pub(super) fn list_effects(&self, class: PacketClassId) -> impl Iterator<Item = &TableEffect> {
        self.intact.classes.list_table_indexes(Some(class)).map(|index| &self.effects[index as usize])
    }

    #[inline]
    pub(super) fn is_router_live(&self, router: RouterId) -> bool {
        self.intact.network().is_router_live(router) && self.failure.routers.binary_search(&router).is_err()
    }

    /// Returns whether the failure may change a path of the packets of `class`.
    #[inline]
    pub(super) fn affects_class(&self, class: Option<PacketClassId>) -> bool {
        class.is_some_and(|class| self.list_effects(class).any(|effect| !effect.is_empty()))
    }

    /// Returns the routers, failed ones included, that may forward the packets of `class` otherwise. One may repeat.
    #[inline]
    pub(super) fn list_changed_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> {
        self.list_changed_matches(class)
            .chain(self.find_dead_ends(class).into_iter().flat_map(list_dead_end_differences))
    }

    #[inline]
    fn list_changed_matches(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> {
        self.list_effects(class).flat_map(|effect| effect.list_routers(self.intact.network()))
    }

    #[inline]
    pub(super) fn list_changed_ties(&self, class: PacketClassId) -> impl Iterator<Item = ArcId> {
        self.list_effects(class).flat_map(|effect| &effect.ties).copied()
    }

    /// Returns the live routers whose selection for the destinations of `class` the failure changes.
    pub(super) fn list_changes(&self, class: PacketClassId) -> impl Iterator<Item = (RouterId, Selection)> + Clone {
        let changes = &self.effects[self.intact.get_table_index(class) as usize].selections;
        changes.iter().copied().filter(|(router, _)| self.failure.routers.binary_search(router).is_err())
    }

    /// Returns, in ascending order, the live routers that may have other next hops for the destinations of `class`.
    pub(super) fn list_changed_routes(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> {
        let is_multipath = self.intact.classes.simulations[0].model().multipath().is_some();
        let ties = if is_multipath { &self.effects[self.intact.get_table_index(class) as usize].ties[..] } else { &[] };
        let receivers = ties.iter().map(|&arc| self.intact.network().get_receiver(arc));
        let discards = self.effects[self.intact.get_table_index(class) as usize].discards.iter().copied();
        let live_receivers =
            receivers.merge(discards).filter(|router| self.failure.routers.binary_search(router).is_err());
        self.list_changes(class).map(|(router, _)| router).merge(live_receivers).dedup()
    }

    pub(super) fn list_losing_routers(&self, class: PacketClassId) -> impl Iterator<Item = RouterId> + Clone {
        self.list_changes(class).filter(|&(_, selection)| selection == Selection::Prohibited).map(|(router, _)| router)
    }

    pub(super) fn get_forwarding(&self, class: PacketClassId) -> Forwarding<'_> {
        let mut forwarding = self.intact.get_forwarding(class);
        for (view, index) in forwarding.tables.iter_mut().zip(self.intact.classes.list_table_indexes(Some(class))) {
            self.effects[index as usize].apply_to(view);
        }
        if let Some(Some(dead_ends)) = self.dead_ends.get(&class) {
            forwarding.dead_ends = dead_ends;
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
        let (changes, (index, class)) =
            (&self.effects[table_index as usize].selections, self.intact.locate_table(table_index));
        match changes.binary_search_by_key(&router, |&(router, _)| router) {
            Ok(index) => changes[index].1,
            Err(_) => self.intact.classes.simulations[index].get_table(class).get_selection(router),
        }
    }
}
