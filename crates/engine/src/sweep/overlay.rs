//! Failures under an overlay with sessions or `within`. A failure then changes IGP distances or eliminations too, so each
//! gets a model of its own, and the ordinary repair.

use super::{BlockEffects, Effect, Failure, SlotChange};
use crate::ties::TieUpdate;
use crate::{ClassId, LANE_COUNT, Progress, Simulation, Table};
use itertools::Itertools;
use std::sync::Arc;

pub(super) fn run_failures(simulation: &Simulation, class_ids: &[ClassId], failures: &[&Failure]) -> Vec<BlockEffects> {
    let (model, progress) = (simulation.model(), &Progress::default());
    let representatives = class_ids.iter().map(|&class| simulation.classes().get_destinations(class)[0]).collect_vec();
    let destinations = representatives.iter().copied().sorted_unstable().collect_vec();
    // Successors inherit the packet tables that exist.
    class_ids.iter().for_each(|&class| _ = simulation.get_table(class));
    let intact = simulation.apply_model(model.clone(), &destinations, progress);
    let create_block = |ids: &[ClassId]| BlockEffects { class_ids: ids.to_vec(), effects: Vec::new() };
    let mut blocks = class_ids.chunks(LANE_COUNT).map(create_block).collect_vec();
    for failure in failures {
        let failed_model = model.with_failures(&failure.links, &failure.routers);
        let failed = intact.apply_model(Arc::new(failed_model), &destinations, progress);
        for (block, destinations) in blocks.iter_mut().zip(representatives.chunks(LANE_COUNT)) {
            let mut effect = Effect::default();
            for (lane, (&class, &destination)) in block.class_ids.iter().zip(destinations).enumerate() {
                effect.add_lane(
                    lane,
                    simulation.get_table(class),
                    failed.find_table(destination).expect("it is simulated"),
                );
            }
            effect.changes.sort_by_key(|change| change.router);
            effect.ties.sort_by_key(|update| update.bit);
            block.effects.push(effect);
        }
    }
    blocks
}

impl Effect {
    fn add_lane(&mut self, lane: usize, intact: &Table, failed: &Table) {
        let lanes = 1 << lane;
        let is_toggled = |&router: &_| intact.find_dead_end(router).is_some() != failed.find_dead_end(router).is_some();
        let mut routers = intact.list_dead_end_differences(failed).filter(is_toggled).collect_vec();
        self.dead_ends.extend(routers.iter().map(|&router| (router, lane)));
        intact.for_each_difference(failed, |router, _, _| routers.push(router));
        let routers = routers.into_iter().sorted_unstable().dedup();
        self.changes.extend(routers.map(|router| SlotChange { router, slot: failed.get_slot(router.index()), lanes }));
        self.ties.extend(intact.ties.list_differences(&failed.ties).map(|bit| TieUpdate {
            bit,
            lanes,
            tied_lanes: if failed.ties.contains(bit) { lanes } else { 0 },
        }));
    }
}
