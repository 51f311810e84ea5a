//! Checks assertions under each failure, on only the paths that it changes.

use crate::assertions::{AssertionOutputs, Checks};
use crate::forwarding::{Forwarding, PacketClassId, PacketClasses, PathForest};
use crate::path::list_names;
use crate::{Assertions, Progress};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Failure, FailureOutcome, Selection, Simulation};
use metaroute_network::{DestinationId, RouterId};

/// The selections that one failure changes, by table index and sorted by router. The engine converges one block of
/// tables at a time, and a packet can use tables of several blocks, so they are collected before they are checked.
#[derive(Clone, Default)]
pub(super) struct FailureChanges(HashMap<u32, Vec<(RouterId, Selection)>>);

impl FailureChanges {
    pub(super) fn get_changes(&self, table_index: u32) -> &[(RouterId, Selection)] {
        self.0.get(&table_index).map_or(&[], Vec::as_slice)
    }

    /// `first_table_index` is the index of class 0 of the simulation of `outcome`.
    pub(super) fn add_outcome(&mut self, first_table_index: u32, outcome: &FailureOutcome) {
        for change in outcome.changes().sorted_unstable_by_key(|change| change.router) {
            self.0.entry(first_table_index + change.class).or_default().push((change.router, change.new));
        }
    }
}

pub(super) struct FailureChecker {
    checks: Checks,
    classes: PacketClasses,
    groups: Vec<Group>,
    /// By table index: the indexes of the groups whose packets can match that table.
    dependent_groups: HashMap<u32, Vec<usize>>,
}

/// The destinations of the slice that are in one packet class.
struct Group {
    class: Option<PacketClassId>,
    /// For each check: the number of destinations that it applies to, and the one with the lowest prefix.
    checked_destinations: Vec<Option<(usize, DestinationId)>>,
}

impl FailureChecker {
    pub(super) fn new(simulation: &Simulation, assertions: &Assertions) -> Self {
        let network = simulation.model().network();
        let checks = Checks::new(assertions, network);
        let missing = PacketClasses::list_missing_destinations(simulation, &checks.tree, &[]);
        let covering = Simulation::converge(simulation.model().clone(), &missing, &Progress::default());
        let classes = PacketClasses::new([simulation.clone(), covering], &checks.tree, |_| true);

        let create_group = |(class, members): (_, Vec<DestinationId>)| {
            let mut checked_destinations = vec![None; checks.items.len()];
            for index in assertions.list_check_indexes() {
                let checked = members.iter().copied().filter(|&member| checks.applies_to(index, network, member));
                let lowest = checked.clone().min_by_key(|&member| network.get_prefix(member));
                checked_destinations[index] = lowest.map(|lowest| (checked.count(), lowest));
            }
            checked_destinations.iter().any(Option::is_some).then_some(Group { class, checked_destinations })
        };
        let destinations = simulation.classes().iter().flatten().copied();
        let groups = destinations.into_group_map_by(|&destination| classes.get_class(destination));
        let groups = groups.into_iter().filter_map(create_group).collect_vec();
        let mut dependent_groups = HashMap::<_, Vec<_>>::default();
        for (index, group) in groups.iter().enumerate() {
            classes
                .list_table_indexes(group.class)
                .for_each(|table| dependent_groups.entry(table).or_default().push(index));
        }
        Self { checks, classes, groups, dependent_groups }
    }

    /// Returns, for each of `failures`, the pairs that violate an assertion with it and not without it. `changes`
    /// has the changes of the slice's own tables.
    pub(super) fn check_failures(
        &self,
        failures: &[Failure],
        mut changes: Vec<FailureChanges>,
    ) -> Vec<AssertionOutputs> {
        let [simulation, covering] = &self.classes.simulations;
        let first_table_index = simulation.classes().len() as u32;
        covering.sweep_failures(failures, |index, outcome| changes[index].add_outcome(first_table_index, outcome));

        let mut forest = PathForest::new(self.classes.network());
        let check_failure = |(failure, changes): (&Failure, FailureChanges)| {
            let mut outputs = AssertionOutputs::default();
            let indexes = changes.0.keys().filter_map(|table_index| self.dependent_groups.get(table_index)).flatten();
            for group in indexes.sorted_unstable().dedup().map(|&index| &self.groups[index]) {
                let old = self.classes.get_forwarding(group.class, true);
                let mut new = old.clone();
                for (view, table_index) in new.tables.iter_mut().zip(self.classes.list_table_indexes(group.class)) {
                    view.overrides = changes.get_changes(table_index);
                }
                self.check_group(group, failure, [&old, &new], &mut forest, &mut outputs);
            }
            outputs
        };
        failures.iter().zip(changes).map(check_failure).collect()
    }

    fn check_group(
        &self,
        group: &Group,
        failure: &Failure,
        [old, new]: [&Forwarding; 2],
        forest: &mut PathForest,
        outputs: &mut AssertionOutputs,
    ) {
        let network = self.classes.network();
        let mut routers = new.list_affected_routers(old, usize::MAX).expect("both sides have the same origins");
        routers.retain(|router| failure.routers.binary_search(router).is_err());
        forest.load_paths(new, &routers);
        let is_selected = |index: usize| group.checked_destinations[index].is_some();
        for (index, mut violations) in self.checks.find_violations(new, forest, &routers, is_selected) {
            let violators = violations.iter().map(|violation| violation.router).collect_vec();
            forest.load_paths(old, &violators);
            for (_, preexisting) in self.checks.find_violations(old, forest, &violators, |other| other == index) {
                violations.retain(|new| preexisting.binary_search_by_key(&new.router, |old| old.router).is_err());
            }
            let Some((worst, (prefix_count, lowest))) = violations.iter().min().zip(group.checked_destinations[index])
            else {
                continue;
            };
            let trace_path = |side: &Forwarding| side.trace_path(worst.router, self.checks.items[index].judges_packets);
            outputs.get_counters(index).new.add_routes(
                violations.len() * prefix_count,
                worst.value.0,
                (network.get_prefix(lowest), network.get_router_name(worst.router)),
                || [old, new].map(|side| list_names(trace_path(side).as_ref(), network)),
            );
        }
    }
}
