//! The failures that change where an `aggregate` or `advertise` rule suppresses its prefixes.
//!
//! If all rules still have their values on the witnesses under a failure, those values are the stable ones. Only the other
//! failures need a model of their own.

use super::{Effect, Failure, FailureSweeper, SlotChange};
use crate::block::Block;
use crate::dependencies::Witnesses;
use crate::simd::LaneMask;
use crate::ties::TieUpdate;
use crate::{ClassId, IndexSet, Model, Progress, Selection, Table};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use std::sync::Arc;

impl FailureSweeper<'_> {
    /// Replaces the effects on the classes that a rule controls, for the `failures` that may change its attribute.
    pub(super) fn correct_dependent_classes(&mut self, failures: &[&Failure]) {
        let (simulation, model) = (self.simulation, self.simulation.model());
        let Some(witnesses) = &model.witnesses else { return };
        let mut lanes = Vec::new();
        for (block_index, block) in self.blocks.iter().enumerate() {
            let destinations = block.class_ids.iter().map(|&class| simulation.classes().get_destinations(class)[0]);
            let controlled = destinations.enumerate().filter(|&(_, id)| !list_controlling_rules(model, id).is_empty());
            lanes.extend(controlled.map(|(lane, destination)| (block_index, lane, destination)));
        }
        let destinations = lanes.iter().map(|&(.., destination)| destination).sorted_unstable().dedup().collect_vec();
        for index in list_flipping_failures((model, witnesses), &destinations, failures) {
            let failed_model = model.with_failures(&failures[index].links, &failures[index].routers);
            let failed = simulation.apply_model(failed_model.into(), &destinations, &Progress::default());
            for &(block_index, lane, destination) in &lanes {
                let tables =
                    [simulation, &failed].map(|side| &**side.find_table(destination).expect("it is simulated"));
                self.blocks[block_index].effects[index].replace_lane(lane, tables);
            }
        }
    }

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

fn list_controlling_rules(model: &Model, destination: DestinationId) -> &[usize] {
    model.dependencies.list_controlling_rules(&model.network().get_prefix(destination))
}

/// Returns the indexes of the `failures` under which the witnesses contradict a rule on which `destinations` depend.
fn list_flipping_failures(
    (model, witnesses): (&Model, &Witnesses),
    destinations: &[DestinationId],
    failures: &[&Failure],
) -> Vec<usize> {
    let (simulation, rules) = (&witnesses.simulation, &model.dependencies.rules);
    let mut rule_indexes = IndexSet::from_iter(destinations.iter().flat_map(|&id| list_controlling_rules(model, id)));
    let mut class_ids = IndexSet::default();
    for position in 0.. {
        let Some(&&index) = rule_indexes.get_index(position) else { break };
        for &destination in witnesses.list_destinations(model, index) {
            class_ids.extend(simulation.get_class(destination));
            rule_indexes.extend(list_controlling_rules(model, destination));
        }
    }
    if class_ids.is_empty() {
        return Vec::new();
    }
    let routers = rule_indexes.iter().flat_map(|&&index| rules[index].list_routers(model));
    let routers = routers.filter(|&router| model.network().is_router_live(router)).unique().collect_vec();
    let sweeper =
        FailureSweeper::with_fixed_suppressions(simulation, &Vec::from_iter(class_ids), failures, Some(&routers));
    let mut block = Block::new(simulation.model(), &simulation.graph);
    let is_flipping = |&failure_index: &usize| {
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
    (0..failures.len()).filter(is_flipping).collect()
}

fn has_changed_path(model: &Model, [old, new]: [&Table; 2], router: RouterId) -> bool {
    let get_next_hop = |&router: &RouterId| match old.get_selection(router) {
        Selection::Learned(arc) => Some(model.network().get_sender(arc)),
        _ => None,
    };
    std::iter::successors(Some(router), get_next_hop)
        .any(|router| old.get_selection(router) != new.get_selection(router))
}

impl Effect {
    /// Makes the effect in `lane` the difference from the `intact` table to the `failed` one.
    fn replace_lane(&mut self, lane: usize, tables: [&Table; 2]) {
        self.changes.iter_mut().for_each(|change| change.lanes &= !(1 << lane));
        self.ties.iter_mut().chain(&mut self.discards).for_each(|update| update.lanes &= !(1 << lane));
        self.add_lane(lane, tables);
        self.sort_entries();
    }

    /// As [`Self::replace_lane`] for a `lane` without an effect. The caller must then sort the entries.
    pub(super) fn add_lane(&mut self, lane: usize, [intact, failed]: [&Table; 2]) {
        let lanes: LaneMask = 1 << lane;
        intact.for_each_differing_router(failed, |router| {
            self.changes.push(SlotChange { router, slot: failed.find_slot(router), lanes });
        });
        for (updates, old, new) in
            [(&mut self.ties, &intact.ties, &failed.ties), (&mut self.discards, &intact.discards, &failed.discards)]
        {
            let create_update = |bit| TieUpdate { bit, lanes, tied_lanes: if new.contains(bit) { lanes } else { 0 } };
            updates.extend(old.list_differences(new).map(create_update));
        }
    }

    pub(super) fn sort_entries(&mut self) {
        self.changes.sort_by_key(|change| change.router);
        [&mut self.ties, &mut self.discards].into_iter().for_each(|updates| updates.sort_by_key(|update| update.bit));
    }
}
