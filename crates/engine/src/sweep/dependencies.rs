//! The failures that change where an `aggregate` or `advertise` rule suppresses its prefixes.
//!
//! If all rules still have their values on the witnesses under a failure, those values are the stable ones. Only the other
//! failures need a model of their own.

use super::overlay::list_reheard_destinations;
use super::runner::Runner;
use super::{Failure, FailureSweeper, SlotChange};
use crate::block::Block;
use crate::{ClassId, IndexSet, LANE_COUNT, Model, Selection, Simulation, Table};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use std::sync::Arc;

impl FailureSweeper<'_> {
    /// Returns the table under a failure of each class that it changes.
    fn list_changed_tables(&self, failure_index: usize) -> HashMap<ClassId, Arc<Table>> {
        let mut patches = HashMap::<_, Vec<_>>::default();
        for block in &self.blocks {
            for &SlotChange { router, slot, lanes } in &block.effects[failure_index].changes {
                crate::iterate_lanes(lanes)
                    .for_each(|lane| patches.entry(block.class_ids[lane]).or_default().push((router.0, slot)));
            }
        }
        let apply_patch =
            |(class, patch)| (class, self.simulation.get_table(class).apply_patch(patch, Vec::new()).into());
        patches.into_iter().map(apply_patch).collect()
    }
}

impl Model {
    pub(super) fn list_controlling_rules(&self, destination: DestinationId) -> &[usize] {
        self.dependencies.list_controlling_rules(&self.network().get_prefix(destination))
    }
}

/// Returns the indexes of the `failures` under which the witnesses may contradict a rule on which `destinations` depend.
pub(super) fn list_flipping_failures(
    model: &Model,
    destinations: &[DestinationId],
    failures: &[&Failure],
) -> Vec<usize> {
    let Some(witnesses) = &model.witnesses else { return Vec::new() };
    let (simulation, rules) = (&witnesses.simulation, &model.dependencies.rules);
    let mut rule_indexes = IndexSet::from_iter(destinations.iter().flat_map(|&id| model.list_controlling_rules(id)));
    let mut class_ids = IndexSet::default();
    for position in 0.. {
        let Some(&&index) = rule_indexes.get_index(position) else { break };
        for &destination in witnesses.list_destinations(model, index) {
            class_ids.extend(simulation.get_class(destination));
            rule_indexes.extend(model.list_controlling_rules(destination));
        }
    }
    if class_ids.is_empty() {
        return Vec::new();
    }
    let routers = rule_indexes.iter().flat_map(|&&index| rules[index].list_routers(model));
    let routers = routers.filter(|&router| model.network().is_router_live(router)).unique().collect_vec();
    let class_ids = Vec::from_iter(class_ids);
    if model.bindings().find_session_overlay().is_some() {
        return list_reranking_failures(simulation, (&class_ids, &routers), failures);
    }
    let witness_ids = class_ids.iter().map(|&class| simulation.classes().get_destinations(class)[0]).sorted_unstable();
    let reheard = list_reheard_destinations(simulation.model(), &witness_ids.collect_vec(), failures);
    let sweeper = FailureSweeper::with_fixed_model(simulation, &class_ids, failures, Some(&routers));
    let mut block = Block::new(simulation.model(), &simulation.graph);
    let mut is_flipping = |&failure_index: &usize| {
        let tables = sweeper.list_changed_tables(failure_index);
        let get_table = |class| tables.get(&class).unwrap_or(simulation.get_table(class)).clone();
        !tables.is_empty()
            && rule_indexes.iter().any(|&&index| {
                let (rule, destinations) = (&rules[index], witnesses.list_destinations(model, index));
                let has_other_path = |&router: &RouterId| {
                    let mut classes = destinations.iter().filter_map(|&destination| simulation.get_class(destination));
                    classes.any(|class| {
                        tables
                            .get(&class)
                            .is_some_and(|new| has_changed_path(model, [simulation.get_table(class), new], router))
                    })
                };
                let survivors =
                    rule.list_routers(model).filter(|router| !failures[failure_index].routers.contains(router));
                let affected = survivors.filter(has_other_path).collect_vec();
                let mut lacking = affected.clone();
                rule.remove_satisfied_routers((simulation, &mut block), (destinations, get_table), &mut lacking);
                let needs_route = rule.dependency.kind.needs_route();
                affected
                    .iter()
                    .any(|&router| rule.is_suppressing(model, router) != (lacking.contains(&router) == needs_route))
            })
    };
    (0..failures.len()).filter(|index| !reheard[*index].is_empty() || is_flipping(index)).collect()
}

/// Returns the indexes of the `failures` that may change the weight of one of `routers` in one of `class_ids`. Routes must
/// cross iBGP sessions, so that the tables under a failure do not determine their weights.
fn list_reranking_failures(
    simulation: &Simulation,
    (class_ids, routers): (&[ClassId], &[RouterId]),
    failures: &[&Failure],
) -> Vec<usize> {
    if simulation.model().bindings().find_add_path_overlay().is_some() {
        return (0..failures.len()).collect();
    }
    let (routers, mut indexes) = (HashSet::from_iter(routers), Vec::new());
    for class_ids in class_ids.chunks(LANE_COUNT) {
        let mut runner = Runner::new(simulation, class_ids, 1, None);
        runner.records_reranked_routers = true;
        let effects = runner.run_failures(failures).effects.into_iter();
        indexes.extend(
            effects.positions(|effect| effect.reranked_routers.iter().any(|(router, _)| routers.contains(router))),
        );
    }
    indexes.into_iter().sorted_unstable().dedup().collect()
}

fn has_changed_path(model: &Model, [old, new]: [&Table; 2], router: RouterId) -> bool {
    let get_next_hop = |&router: &RouterId| match old.get_selection(router) {
        Selection::Learned(arc) => Some(model.network().get_sender(arc)),
        _ => None,
    };
    std::iter::successors(Some(router), get_next_hop)
        .any(|router| old.get_selection(router) != new.get_selection(router))
}
