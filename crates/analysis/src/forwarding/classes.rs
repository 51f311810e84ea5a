//! Packet classes: destinations whose packets have the same path and the same outcome from every router.

use super::owners::Ownership;
use super::{DeadEnd, Forwarding, Owners, TableView};
use crate::derivation::switch_simulation;

use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{ClassId, Progress, Simulation, Table};
use metaroute_network::{DestinationId, Network};

use metaroute_selector::PrefixTree;
use std::sync::{Arc, OnceLock};

/// An index into [`PacketClasses`].
pub(crate) type PacketClassId = u32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PacketClass {
    /// An index into the classes of the first simulation followed by those of the second.
    table_index: u32,
    /// The class of the covering destination.
    parent: Option<PacketClassId>,
    ownership: Ownership,
}

pub(crate) struct PacketClasses {
    /// The simulation of a slice, then that of any destinations of other slices that cover its own.
    pub(crate) simulations: Vec<Simulation>,
    /// By [`find_position`].
    ids: Arc<[PacketClassId]>,
    classes: Arc<[PacketClass]>,
    owners: Arc<Owners>,
    /// By class if routes cross iBGP sessions, and otherwise empty.
    dead_ends: Vec<OnceLock<Vec<DeadEnd>>>,
}

/// Returns the index of `destination` among the destinations of the first of `simulations` followed by those of the second.
#[inline]
fn find_position(simulations: &[Simulation], destination: DestinationId) -> Option<usize> {
    let own = simulations[0].classes();
    let find_covering = || Some(own.destination_count() + simulations.get(1)?.classes().get_position(destination)?);
    own.get_position(destination).or_else(find_covering)
}

impl PacketClasses {
    /// Returns `simulation`, then one of the destinations that it lacks for forwarding the packets of `destinations`, if
    /// there are any. That is derived from `previous` if there is one.
    pub(crate) fn add_covering_simulation(
        simulation: &Simulation,
        tree: &PrefixTree,
        destinations: impl Iterator<Item = DestinationId>,
        previous: Option<&Simulation>,
        progress: &Progress,
    ) -> Vec<Simulation> {
        let matches = destinations.flat_map(|destination| tree.list_matches(destination));
        let missing = matches.filter(|&id| simulation.get_class(id).is_none()).sorted_unstable().dedup().collect_vec();
        let covering = (!missing.is_empty())
            .then(|| switch_simulation(previous, None, simulation.model().clone(), &missing, progress).0);
        std::iter::once(simulation.clone()).chain(covering).collect()
    }

    /// `needs_parent` may return false for a table in which every live router has a route, which merges classes.
    pub(crate) fn new(
        simulations: Vec<Simulation>,
        tree: &PrefixTree,
        owners: &Arc<Owners>,
        needs_parent: impl Fn(&Table) -> bool,
    ) -> Self {
        let destination_count = simulations.iter().map(|simulation| simulation.classes().destination_count()).sum();
        let get_position = |id| find_position(&simulations, id).expect("a simulation holds the destination");
        let (mut ids, mut classes, mut nested) = (vec![0; destination_count], Vec::new(), Vec::new());
        for simulation in &simulations {
            for (class, destinations) in (0..).map(ClassId).zip(simulation.classes().iter()) {
                let (table_index, needs_parent) = (classes.len() as u32, needs_parent(simulation.get_table(class)));
                let ownership = owners.get_ownership(destinations[0]);
                classes.push(PacketClass { table_index, parent: None, ownership });
                for &destination in destinations {
                    ids[get_position(destination)] = table_index;
                    let parent = tree.parents[destination.index()].filter(|_| needs_parent);
                    if parent.is_some() || owners.get_ownership(destination) != ownership {
                        nested.push((destination, table_index, parent));
                    }
                }
            }
        }
        let network = simulations[0].model().network();
        nested.sort_by_key(|&(destination, ..)| network.get_prefix(destination).prefix_len());
        let mut nested_ids = HashMap::default();
        for (destination, table_index, parent) in nested {
            let parent = parent.and_then(|parent| Some(ids[find_position(&simulations, parent)?]));
            let class = PacketClass { table_index, parent, ownership: owners.get_ownership(destination) };
            ids[get_position(destination)] = *nested_ids.entry(class).or_insert_with(|| {
                classes.push(class);
                classes.len() as PacketClassId - 1
            });
        }
        Self::from_classes(simulations, ids.into(), classes.into(), owners)
    }

    fn from_classes(
        simulations: Vec<Simulation>,
        ids: Arc<[PacketClassId]>,
        classes: Arc<[PacketClass]>,
        owners: &Arc<Owners>,
    ) -> Self {
        let overlay = simulations[0].model().bindings().find_session_overlay();
        let dead_ends = vec![OnceLock::new(); overlay.map_or(0, |_| classes.len())];
        Self { simulations, ids, classes, owners: owners.clone(), dead_ends }
    }

    /// Returns the classes of `simulation`, which has another policy, if they are known to equal these. That visits no
    /// destination.
    pub(crate) fn apply_policy(
        &self,
        simulation: &Simulation,
        needs_parent: impl Fn(&Table) -> bool,
        progress: &Progress,
    ) -> Option<Self> {
        let has_same_classes = |old: &Simulation, new: &Simulation| {
            let has_same_parent = |class| needs_parent(old.get_table(class)) == needs_parent(new.get_table(class));
            std::ptr::eq(old.classes(), new.classes()) && ClassId::list_first(old.classes().len()).all(has_same_parent)
        };
        has_same_classes(&self.simulations[0], simulation).then_some(())?;
        let mut simulations = vec![simulation.clone()];
        if let Some(old) = self.simulations.get(1) {
            let destinations = old.classes().iter().flatten().copied().sorted_unstable().collect_vec();
            let new = switch_simulation(Some(old), None, simulation.model().clone(), &destinations, progress).0;
            simulations.push(has_same_classes(old, &new).then_some(new)?);
        }
        Some(Self::from_classes(simulations, self.ids.clone(), self.classes.clone(), &self.owners))
    }

    /// Returns the route classes of the slice that may have a packet class that `is_selected`. That takes a class of `old` and
    /// one of these.
    pub(crate) fn select_route_classes(
        &self,
        old: &Self,
        is_selected: impl Fn([PacketClassId; 2]) -> bool,
    ) -> impl Iterator<Item = ClassId> {
        let is_shared = Arc::ptr_eq(&self.ids, &old.ids);
        let mut flags = vec![!is_shared; self.simulations[0].classes().len()];
        for (_, class) in (0..).zip(&*self.classes).filter(|&(id, _)| is_shared && is_selected([id; 2])) {
            flags.get_mut(class.table_index as usize).into_iter().for_each(|flag| *flag = true);
        }
        flags.into_iter().positions(|flag| flag).map(ClassId::from_index)
    }

    pub(crate) fn len(&self) -> usize {
        self.classes.len()
    }

    pub(crate) fn network(&self) -> &Network {
        self.simulations[0].model().network()
    }

    #[inline]
    pub(crate) fn get_class(&self, destination: DestinationId) -> Option<PacketClassId> {
        find_position(&self.simulations, destination).map(|position| self.ids[position])
    }

    pub(crate) fn find_table(&self, destination: DestinationId) -> Option<&Table> {
        self.simulations.iter().find_map(|simulation| Some(&**simulation.find_table(destination)?))
    }

    /// Returns the index of each table that matches the packets of `class`, longest match first.
    pub(crate) fn list_table_indexes(&self, class: Option<PacketClassId>) -> impl Iterator<Item = u32> {
        self.list_chain(class).map(|class| class.table_index)
    }

    #[inline]
    fn list_chain(&self, class: Option<PacketClassId>) -> impl Iterator<Item = &PacketClass> {
        let ids = std::iter::successors(class, |&id| self.classes[id as usize].parent);
        ids.map(|id| &self.classes[id as usize])
    }

    fn locate_table(&self, table_index: u32) -> (&Simulation, ClassId) {
        match table_index.checked_sub(self.simulations[0].classes().len() as u32) {
            None => (&self.simulations[0], ClassId(table_index)),
            Some(class) => (&self.simulations[1], ClassId(class)),
        }
    }

    /// Returns whether `class` shares each of its tables with `other_class` of `other`. It reads no table.
    pub(crate) fn has_same_tables(&self, class: PacketClassId, other: &Self, other_class: PacketClassId) -> bool {
        let [own, others] = [(self, class), (other, other_class)].map(|(classes, class)| {
            let tables = classes.list_table_indexes(Some(class)).map(|index| classes.locate_table(index));
            tables.map(|(simulation, class)| Arc::as_ptr(simulation.get_table(class)))
        });
        own.eq(others)
    }

    /// As [`Self::has_same_tables`], and the packets also have the same outcome wherever they end.
    pub(crate) fn has_same_packets(&self, class: PacketClassId, other: &Self, other_class: PacketClassId) -> bool {
        let mut pairs = self.list_chain(Some(class)).zip(other.list_chain(Some(other_class)));
        self.has_same_tables(class, other, other_class)
            && pairs.all(|(own, others)| self.owners.has_same_ownership(own.ownership, &other.owners, others.ownership))
    }

    /// Returns the forwarding of a destination of `class`, or else of a prefix whose longest match is in `class`.
    pub(crate) fn get_forwarding(&self, class: Option<PacketClassId>, is_destination: bool) -> Forwarding<'_> {
        let tables = self.list_chain(class).map(|&PacketClass { table_index, ownership, .. }| {
            let (simulation, class) = self.locate_table(table_index);
            let (origins, is_default_route) = (self.owners.get_origins(ownership.origins), ownership.is_default_route);
            TableView { origins, is_default_route, ..TableView::from_table(simulation.get_table(class)) }
        });
        let ownership = class.map(|id| self.classes[id as usize].ownership);
        let mut forwarding = Forwarding {
            is_destination,
            owner: ownership.map_or(&[], |ownership| self.owners.get_origins(ownership.owner)),
            candidates: ownership.map_or(&[], |ownership| self.owners.get_origins(ownership.candidates)),
            is_assigned: ownership.is_some_and(|ownership| ownership.is_assigned),
            ..Forwarding::from_tables(self.simulations[0].model(), tables)
        };
        if let Some(cell) = class.and_then(|id| self.dead_ends.get(id as usize)) {
            forwarding.dead_ends = cell.get_or_init(|| forwarding.compute_dead_ends(std::iter::empty()));
        }
        forwarding
    }
}
