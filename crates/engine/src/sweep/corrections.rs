//! The few failures that change a model beyond its arcs. Each gets a model of its own, and the ordinary repair.

use super::dependencies::list_flipping_failures;
use super::overlay::list_reheard_destinations;
use super::{Effect, Failure, FailureSweeper, SlotChange};
use crate::simd::LaneMask;
use crate::ties::TieUpdate;
use crate::{ClassId, Progress, Table};
use itertools::Itertools;

impl FailureSweeper<'_> {
    /// Replaces the effects on the classes in which one of `failures` may change suppressions, eliminations or heard exits.
    pub(super) fn correct_effects(&mut self, failures: &[&Failure]) {
        let (simulation, model, progress) = (self.simulation, self.simulation.model(), &Progress::default());
        if model.has_local_failures() {
            return;
        }
        let get_destination = |class: &ClassId| simulation.classes().get_destinations(*class)[0];
        let destinations = self.blocks.iter().flat_map(|block| &block.class_ids).map(get_destination).sorted_unstable();
        let destinations = destinations.dedup().collect_vec();
        let mut corrected = list_reheard_destinations(model, &destinations, failures);
        let controlled =
            destinations.iter().copied().filter(|&id| !model.list_controlling_rules(id).is_empty()).collect_vec();
        for index in list_flipping_failures(model, &controlled, failures) {
            corrected[index] = corrected[index].iter().merge(&controlled).copied().dedup().collect();
        }
        // A successor costs as much as its predecessor has classes.
        let intact = std::cell::LazyCell::new(|| simulation.apply_model(model.clone(), &destinations, progress));
        for (index, destinations) in corrected.iter().enumerate().filter(|(_, destinations)| !destinations.is_empty()) {
            let failed_model = model.with_failures(&failures[index].links, &failures[index].routers);
            let failed = intact.apply_model(failed_model.into(), destinations, progress);
            for block in &mut self.blocks {
                let tables = block.class_ids.iter().enumerate().filter_map(|(lane, class)| {
                    Some((lane, [&**simulation.get_table(*class), failed.find_table(get_destination(class))?]))
                });
                block.effects[index].replace_lanes(&tables.collect_vec());
            }
        }
    }
}

impl Effect {
    /// Makes the effect in each lane of `tables` the difference from its intact table to its failed one.
    fn replace_lanes(&mut self, tables: &[(usize, [&Table; 2])]) {
        let replaced_lanes: LaneMask = tables.iter().map(|&(lane, _)| 1 << lane).sum();
        self.changes.iter_mut().for_each(|change| change.lanes &= !replaced_lanes);
        self.ties.iter_mut().chain(&mut self.discards).for_each(|update| update.lanes &= !replaced_lanes);
        for &(lane, [intact, failed]) in tables {
            let lanes: LaneMask = 1 << lane;
            intact.for_each_differing_router(failed, |router| {
                self.changes.push(SlotChange { router, slot: failed.find_slot(router), lanes });
            });
            for (updates, old, new) in
                [(&mut self.ties, &intact.ties, &failed.ties), (&mut self.discards, &intact.discards, &failed.discards)]
            {
                let create_update =
                    |bit| TieUpdate { bit, lanes, tied_lanes: if new.contains(bit) { lanes } else { 0 } };
                updates.extend(old.list_differences(new).map(create_update));
            }
        }
        self.changes.sort_by_key(|change| change.router);
        [&mut self.ties, &mut self.discards].into_iter().for_each(|updates| updates.sort_by_key(|update| update.bit));
    }
}
