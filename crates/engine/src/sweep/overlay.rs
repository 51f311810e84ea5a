//! Failures under an overlay with sessions or `within`. A failure then changes IGP distances or eliminations too, so each
//! gets a model of its own, and the ordinary repair.

use super::{BlockEffects, Effect, Failure};
use crate::{ClassId, LANE_COUNT, Progress, Simulation};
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
                let failed_table = failed.find_table(destination).expect("it is simulated");
                effect.add_lane(lane, [simulation.get_table(class), failed_table]);
            }
            effect.sort_entries();
            block.effects.push(effect);
        }
    }
    blocks
}
